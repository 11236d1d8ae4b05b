//! `quillmark account`

use crate::support::{exit, names::Spelling, output::shown, target::Target};
use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use quillmark_proto::{AccountState, SetRules};
use serde_json::json;

#[derive(clap::Args)]
#[command(
    after_help = "The servers enforce an account's rules against every caller. Its balance then \
    changes only in transactions that name its currency, and in which that sums to zero. For example:
  quillmark account open bank --currency EUR --no-floor
  quillmark account open alice --currency EUR
  quillmark transfer bank alice 100 --currency EUR
  quillmark account set alice --state frozen

With TLS, `open` and `set` need an operator's certificate, or one that was made with --set-rules."
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give an account a currency and a floor. It keeps any balance that it has
    #[command(allow_negative_numbers = true)]
    Open {
        /// Up to 16 letters or digits, such as EUR. It can never change
        #[arg(long, value_name = "CODE")]
        currency: String,
        /// The least that a debit or a hold may leave available
        #[arg(long, value_name = "N", default_value_t = 0)]
        floor: i64,
        /// Let it go below 0 without limit, as an account that stands for the outside world does
        #[arg(long, conflicts_with = "floor")]
        no_floor: bool,
        #[command(flatten)]
        named: Named,
    },
    /// Change an account's state or its floor
    #[command(allow_negative_numbers = true)]
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        /// A frozen account takes no credits either. Only an empty one can be closed
        #[arg(long, group = "change", value_parser = states())]
        state: Option<AccountState>,
        /// The least that a debit or a hold may leave available
        #[arg(long, value_name = "N", group = "change")]
        floor: Option<i64>,
        /// Let it go below 0 without limit
        #[arg(long, group = "change", conflicts_with = "floor")]
        no_floor: bool,
        #[command(flatten)]
        named: Named,
    },
    /// Print an account's rules, its balance and how much of that is held, as one JSON object
    Show(Named),
}

#[derive(clap::Args)]
struct Named {
    /// The account's name
    account: String,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

fn states() -> impl TypedValueParser<Value = AccountState> {
    PossibleValuesParser::new(AccountState::ALL.map(AccountState::name))
        .map(|name| AccountState::named(name.as_bytes()).expect("it is one of their names"))
}

pub(crate) async fn run(Arguments { command }: Arguments) -> Result<()> {
    let (Command::Open { named, .. } | Command::Set { named, .. } | Command::Show(named)) =
        &command;
    let (account, client) = (named.spelling.name(&named.account)?, named.target.connect().await?);
    let which = format!("account `{}`", shown(&account));
    let changed = match command {
        Command::Open { currency, floor, no_floor, .. } => {
            client.open_account(account, &currency, (!no_floor).then_some(floor)).await
        }
        Command::Set { state, floor, no_floor, .. } => {
            let state = state.unwrap_or_default().into();
            client.set_rules(account, SetRules { state, floor, no_floor }).await
        }
        Command::Show(_) => {
            let found = client.account(account).await?;
            let it = found
                .with_context(|| format!("{which} has no rules, since it was never opened"))?;
            let shown = json!({
                "currency": it.currency,
                "state": it.state().name(),
                "floor": it.floor.map(|floor| floor.to_string()),
                "balance": it.balance.to_string(),
                "held": it.held.to_string(),
            });
            println!("{shown}");
            return Ok(());
        }
    };
    changed.map_err(exit::of_write).context(which)
}

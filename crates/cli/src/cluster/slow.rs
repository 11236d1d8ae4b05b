//! `quillmark slow`

use crate::support::{names::Spelling, output, target::Target};
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use quillmark_proto::{ListSlowRequest, group_of, limits::ID_BYTES};
use std::cmp::Reverse;

const HELP: &str = r#"A request is slow if it took over 10 ms in the node that answered it. Each is one line, the latest first:
  {"cause":"disk","date":"2026-01-31T00:00:00.1Z","group":7,"hot":false,"kind":"payment","ms":32.5,"node":1,
   "other_groups":[40],"outcome":"done","request_id":"5f0c…","stage":"log","stages":[
     {"bulk_bytes":0,"cause":"disk","discarded_bytes":4194304,"ms":31.2,"node":3,"stage":"log"},
     {"cause":"work","ms":1.3,"node":1,"stage":"replication"}]}
A `cause` is work (the node's own), core (a thread waited for one), disk, network or host (the hypervisor,
or a pause of the process). `stages` divides the whole time, and names the node on which each part was lost.
Each node keeps its latest few thousand in memory, and lists one within about a second of its answer."#;

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub(crate) struct Arguments {
    /// Only the request with this id, in hexadecimal as `statement` prints it. Exit 1 if it is not on record
    #[arg(long, value_name = "HEX", value_parser = parse_id)]
    request_id: Option<Bytes>,
    /// Only requests to this account's group, and transactions with a leg in it
    #[arg(long)]
    account: Option<String>,
    /// Only payments
    #[arg(long)]
    payments: bool,
    /// The most to print
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    limit: u32,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { request_id, account, payments, limit, spelling, target } = arguments;
    let account = account.map(|it| spelling.name(&it)).transpose()?;
    target.refuse_tenant()?;
    let client = target.connect_to_nodes().await?;
    let map = client.map();
    let wanted = ListSlowRequest {
        limit,
        request_id: request_id.clone().unwrap_or_default(),
        group: account.map(|it| group_of(&it, map.groups())),
        only_payments: payments,
    };
    let ask = async |node| {
        let call = target.ask(&client, node, async |it| it.admin().list_slow(wanted.clone()).await);
        call.await.inspect_err(|why| eprintln!("warning: node {node} is left out: {why:#}")).ok()
    };
    let answers = join_all(map.nodes().iter().map(|node| ask(node.id))).await;
    ensure!(answers.iter().any(Option::is_some), "no node has listed its slow requests");
    let mut requests = Vec::from_iter(answers.into_iter().flatten().flat_map(|it| it.requests));
    ensure!(
        request_id.is_none() || !requests.is_empty(),
        "no node has that request on record as slow. Either it took under 10 ms in each node that \
         took it, or it was left out of a flood, or later ones or a restart have replaced it"
    );
    requests.sort_by_key(|it| Reverse(it.unix_micros));
    for request in requests.iter().take(limit as usize) {
        output::line(quillmark_gateway::slow_request_json(request))?;
    }
    Ok(())
}

/// The dashes of a UUID may be left in.
fn parse_id(text: &str) -> Result<Bytes> {
    let digits = text.replace('-', "");
    ensure!(
        digits.len() == 2 * ID_BYTES && digits.bytes().all(|it| it.is_ascii_hexdigit()),
        "a request id has {} hexadecimal digits",
        2 * ID_BYTES
    );
    Ok(u128::from_str_radix(&digits, 16)?.to_be_bytes().to_vec().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::hex;

    #[test]
    fn an_id_is_read_as_a_statement_prints_it_or_as_a_uuid() {
        let id = Vec::from_iter((0..16).map(|byte| byte * 17));
        assert_eq!(parse_id(&hex(&id)).unwrap(), id);
        assert_eq!(parse_id("00112233-4455-6677-8899-AABBCCDDEEFF").unwrap(), id);
        for bad in ["", "0011", &"g".repeat(32), &format!("+{}", "0".repeat(31)), &"0".repeat(34)] {
            assert!(parse_id(bad).is_err(), "{bad}");
        }
    }
}

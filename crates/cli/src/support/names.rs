//! Accounts, keys and values, as the command line gives them.
//!
//! A name is compared byte by byte. One with an invisible character looks like another, so a payment
//! would go to a new account, or an idempotency key would pay again. Such a name must be asked for.

use crate::support::exit;
use anyhow::{Context, Result, bail};
use bytes::Bytes;

#[derive(Clone, Copy, Default, clap::Args)]
pub(crate) struct Spelling {
    // Gains names that no shell can pass, or that look like others; there is nothing to measure. Off so that
    // a backslash is a backslash, and a stray line end is caught: journal/bugs/651-line-end-pays-twice.md.
    /// Read escapes in accounts, keys and values: \xNN, \n, \r, \t, \\, \' and \". Without it, an account or
    /// a key is refused if it has a control character or a byte-order mark, or a space at either end
    #[arg(long)]
    escaped: bool,
}

impl Spelling {
    /// Reads an account's name, a key or an idempotency key.
    pub(crate) fn name(self, word: &str) -> Result<Bytes> {
        self.read(word, true).map_err(exit::misused)
    }

    /// Reads a value, which may be any text.
    pub(crate) fn value(self, word: &str) -> Result<Bytes> {
        self.read(word, false).map_err(exit::misused)
    }

    fn read(self, word: &str, is_name: bool) -> Result<Bytes> {
        if self.escaped {
            let bytes = unescape(word.as_bytes());
            return Ok(bytes.with_context(|| format!("`{word}` has a bad escape"))?.into());
        }
        if is_name && let Some(flaw) = flaw(word) {
            bail!(
                "nothing was done, since `{}` has {flaw}, and so is not the name or key that it looks \
                 like. Remove that, or if you mean it, write it as shown here and add --escaped",
                word.as_bytes().escape_ascii()
            );
        }
        Ok(word.to_owned().into())
    }
}

/// What makes a name look like another, if anything does.
pub(crate) fn flaw(name: &str) -> Option<&'static str> {
    if name.contains('\r') {
        Some("a control character (a carriage return, as in a file with Windows line ends)")
    } else if name.contains(char::is_control) {
        Some("a control character")
    } else if name.contains('\u{feff}') {
        Some("a byte-order mark")
    } else {
        (name.trim() != name).then_some("a space at its start or end")
    }
}

/// The reverse of `escape_ascii`.
fn unescape(mut text: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, digit) = (Vec::new(), |it: u8| char::from(it).to_digit(16));
    let mut next = || text.split_off_first().copied();
    while let Some(byte) = next() {
        bytes.push(match byte {
            b'\\' => match next()? {
                b'x' => (digit(next()?)? << 4 | digit(next()?)?) as u8,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                own @ (b'\\' | b'\'' | b'"') => own,
                _ => return None,
            },
            _ => byte,
        });
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_looks_like_another_must_be_escaped() {
        let (plain, escaped) = (Spelling::default(), Spelling { escaped: true });
        for name in ["k\r", "k\n", "a\tb", "k\u{85}", "\u{feff}k", " k", "k ", "k\u{a0}", " "] {
            let shown = name.as_bytes().escape_ascii().to_string();
            assert!(plain.name(name).unwrap_err().to_string().contains(&shown), "{shown}");
            assert_eq!(escaped.name(&shown).unwrap(), name);
            assert_eq!(plain.value(name).unwrap(), name);
        }
        for name in ["", "Zoë Smith", r"a\r", "-k", "日本"] {
            assert_eq!(plain.name(name).unwrap(), name);
        }
    }
}

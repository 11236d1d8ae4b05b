//! Where a listing of accounts goes on.

use bytes::Bytes;
use quillmark_proto::{ListAccountsReply, account_hash};

/// A hash, and if the last page ended among the accounts of that hash, its last name.
#[derive(Default)]
pub(crate) struct PageToken {
    pub(crate) hash: u64,
    after: Bytes,
}

impl PageToken {
    pub(crate) fn decode(token: &Bytes) -> Option<PageToken> {
        if token.is_empty() {
            return Some(PageToken::default());
        }
        let (hash, after) = token.split_first_chunk()?;
        let (hash, after) = (u64::from_be_bytes(*hash), token.slice_ref(after));
        (after.is_empty() || account_hash(&after) == hash).then_some(PageToken { hash, after })
    }

    /// The page of at most `most` names, given the `accounts` from this hash up to the `next`.
    pub(crate) fn page(
        &self,
        mut accounts: Vec<Bytes>,
        next: Option<u64>,
        most: usize,
    ) -> ListAccountsReply {
        accounts.retain(|name| (account_hash(name), name) > (self.hash, &self.after));
        let next_page_token = if accounts.len() > most {
            accounts.truncate(most);
            let last = &accounts[most - 1];
            [&account_hash(last).to_be_bytes(), &last[..]].concat().into()
        } else {
            next.iter().flat_map(|hash| hash.to_be_bytes()).collect()
        };
        ListAccountsReply { accounts, next_page_token }
    }
}

//! What a user means by `DIR_OR_URL`.
//!
//! Almost any text is a valid path, and a backup makes a directory that is missing. So a mistyped URL
//! would end as a complete backup on the local disk, unless it is refused here.

use anyhow::{Result, bail, ensure};

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Location<'a> {
    Directory(&'a str),
    /// `BUCKET/PREFIX`.
    Bucket(&'a str),
}

impl Location<'_> {
    pub(crate) fn parse(text: &str) -> Result<Location<'_>> {
        if let Some(address) = text.strip_prefix("s3://") {
            ensure!(address.starts_with(|it| it != '/'), "`{text}` names no bucket");
            return Ok(Location::Bucket(address));
        }
        match text.strip_prefix("file://") {
            Some(path) if path.starts_with('/') => Ok(Location::Directory(path)),
            _ if text.starts_with("~/") => bail!("`{text}` has a ~ that no shell has expanded"),
            _ if looks_remote(text) => bail!(
                "`{text}` looks like a URL, but is not s3://BUCKET/PREFIX. If it is a directory on \
                 this machine, write file:// and its absolute path"
            ),
            _ => Ok(Location::Directory(text)),
        }
    }
}

/// A colon alone shows nothing, since a name may have a time in it.
fn looks_remote(text: &str) -> bool {
    let text = text.trim_start_matches([' ', '\t', '"', '\'']).to_ascii_lowercase();
    let first = text.split('/').next().unwrap_or_default();
    // Tools that tidy paths leave one slash, and may put the working directory in front.
    let has_scheme = text.split(['/', '\\']).any(|name| name.trim_end().ends_with(':'));
    let is_slip = ["s3:", "s3a:", "s3;", "s3//", "arn:"].iter().any(|it| text.starts_with(it));
    let has_login = first.split_once(':').is_some_and(|(host, _)| host.contains('@'));
    has_scheme || is_slip || has_login || first.ends_with(".amazonaws.com")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_that_was_meant_for_another_machine_is_taken_for_a_directory() {
        let near_urls = r#"s3:/bucket/x s3:bucket/x s3//bucket/x s3;//bucket S3://bucket/x s3: s3://
            s3:///bucket s3:\\bucket\x /home/ann/s3:/bucket/x ./s3://bucket s3a://bucket gs://bucket
            gs:/bucket https://example.com/x https:/example.com "s3://bucket" arn:aws:s3:::bucket
            bucket.s3.amazonaws.com/x nas:/backups ann@nas:backups file:/mnt file://nas/x ~/x"#;
        for text in near_urls.split_whitespace().chain([" s3://bucket/x"]) {
            assert!(Location::parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn ordinary_names_are_directories() {
        for text in ["s3", "s3/x", "/mnt/s3/x", "at-12:30", "/mnt/2027-01-08T12:30/x", "a@b", "~x"]
        {
            assert_eq!(Location::parse(text).unwrap(), Location::Directory(text));
        }
        assert_eq!(Location::parse("file:///a/s3:/x").unwrap(), Location::Directory("/a/s3:/x"));
    }
}

//! The ids of backups, and the names of their files.

/// No date in digits is as low as this.
const BELOW_DATES: u64 = 9_999;

/// An id counts up. Its random half keeps two backups that begin together apart.
pub(crate) fn id_after(latest: Option<&String>) -> String {
    format!("{:06}-{:08x}", serial_after(latest), rand::random::<u32>())
}

/// Whether its number alone shows that `id` is a backup's, whatever its folder has lost.
pub(crate) fn may_follow(latest: Option<&String>, id: &str) -> bool {
    serial_of(id) <= Some(serial_after(latest).max(BELOW_DATES))
}

fn serial_after(latest: Option<&String>) -> u64 {
    latest.and_then(|id| serial_of(id)).unwrap_or(0).saturating_add(1)
}

/// What the series is ordered by.
pub(crate) fn place_of(id: &str) -> (Option<u64>, &str) {
    (serial_of(id), id)
}

pub(crate) fn is_id(name: &str) -> bool {
    serial_of(name).is_some()
}

fn serial_of(id: &str) -> Option<u64> {
    let (serial, random) = id.split_once('-')?;
    let is_hex = [serial, random].iter().all(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
    serial.parse().ok().filter(|_| is_hex && serial.len() >= 6 && random.len() == 8)
}

pub(crate) fn plan_name(backup: &str) -> String {
    format!("{backup}/plan")
}

pub(crate) fn index_name(backup: &str, first_hash: u64) -> String {
    format!("{backup}/index/{first_hash:016x}")
}

pub(crate) fn manifest_name(backup: &str) -> String {
    format!("{backup}/manifest")
}

pub(crate) fn heir_name(backup: &str, cluster: &str) -> String {
    format!("{backup}/heirs/{cluster}")
}

pub(crate) const OWNERS: &str = "owners";

pub(crate) fn owner_name(number: u64) -> String {
    format!("{OWNERS}/{number}")
}

/// The number of the file of this name in the folder of owners. Any other file there has none.
pub(crate) fn owner_number(file: &str) -> Option<u64> {
    file.parse().ok().filter(|number: &u64| *number > 0 && number.to_string() == file)
}

/// Random, so that a node that was given up on and wakes can overwrite nothing.
pub(crate) fn new_part_name(backup: &str) -> String {
    format!("{backup}/parts/{:032x}", rand::random::<u128>())
}

/// The id of the backup that has written a file.
pub(crate) fn folder_of(name: &str) -> &str {
    name.split('/').next().unwrap_or_default()
}

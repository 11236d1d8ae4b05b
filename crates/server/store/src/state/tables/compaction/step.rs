//! Cuts a merge into steps that each need little room. It does no I/O.
//!
//! A step takes the next few files of the upper levels, in order of key, and all that lies beneath
//! them. What is beneath must come too, or an old value would end up above a newer one.

use super::plan::Levels;
use crate::state::file::File;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step<'a> {
    /// Merge these, which are all the upper files that begin no later than `through`, and more.
    Merge { files: Vec<&'a File>, through: &'a [u8] },
    /// This file is spread so thinly over so much that it must first be cut into pieces.
    Split(&'a File),
}

/// The step that follows the one that went through `done`, or `None` at the end. It passes
/// `max_bytes` only if nothing can be split. `files` must be in order of level, then key.
pub(super) fn next_step<'a>(
    files: &'a [File],
    levels: &Levels,
    done: &[u8],
    max_bytes: u64,
) -> Option<Step<'a>> {
    let runs: Vec<&[File]> = files
        .chunk_by(|one, other| one.level == other.level)
        .filter(|run| levels.contains(&run[0].level))
        .collect();
    let upper = || runs.iter().copied().flatten().filter(|file| file.level < *levels.end());
    let mut starts: Vec<&[u8]> =
        upper().map(|file| &file.first[..]).filter(|&first| first > done).collect();
    starts.sort_unstable();
    let step_through = |through| reach(&runs, *levels.end(), done, through);
    let fitting = starts.partition_point(|through| bytes(&step_through(through)) <= max_bytes);
    let through = *starts.get(fitting.saturating_sub(1))?;
    let files = step_through(through);
    // However narrow it is cut, a file covers one file of each run, so that one does not count.
    let beneath = |file: &File| {
        let lower = runs.iter().filter(|run| run[0].level > file.level);
        let covered =
            lower.flat_map(|run| overlapping(run, &file.first, &file.last).iter().skip(1));
        covered.map(|it| it.bytes).sum()
    };
    let widest = || files.iter().map(|&file| (beneath(file), file)).max_by_key(|it| it.0);
    // What lies beyond `through` is rewritten by the next step too, if there is one.
    let beyond = files.iter().filter(|file| *file.first > *through).map(|file| file.bytes);
    let is_wasteful = fitting < starts.len() && beyond.sum::<u64>() > max_bytes / 2;
    let too_wide = max_bytes / if is_wasteful { 8 } else { 4 };
    match (fitting == 0 || is_wasteful).then(widest).flatten() {
        Some((covered, file)) if u64::gt(&covered, &too_wide) && file.first != file.last => {
            Some(Step::Split(file))
        }
        _ => Some(Step::Merge { files, through }),
    }
}

/// `file` and the neighbours that are bound to it, or nothing if it is gone. Where a snapshot has kept two
/// versions of a key, a file may end between them. RocksDB then rewrites or drops both files, or neither.
pub(crate) fn bound_to<'a>(files: &'a [File], file: &File) -> &'a [File] {
    let mut chains = files.chunk_by(|one, next| one.level == next.level && one.last == next.first);
    chains.find(|chain| chain.iter().any(|it| it.name == file.name)).unwrap_or_default()
}

pub(super) fn bytes(files: &[&File]) -> u64 {
    files.iter().map(|file| file.bytes).sum()
}

/// The files above `output` that begin after `done` and by `through`, and all beneath them.
fn reach<'a>(runs: &[&'a [File]], output: i32, done: &[u8], through: &[u8]) -> Vec<&'a File> {
    let (mut files, mut span) = (Vec::new(), None::<(&[u8], &[u8])>);
    let mut widen = |more: &'a [File]| {
        if let (Some(first), Some(last)) = (more.first(), more.last()) {
            let (start, end) = span.unwrap_or((&first.first, &last.last));
            span = Some((start.min(&first.first), end.max(&last.last)));
        }
        span
    };
    for run in runs {
        let begun_by = |key: &[u8]| run.partition_point(|file| *file.first <= *key);
        let next =
            if run[0].level < output { &run[begun_by(done)..begun_by(through)] } else { &[] };
        if let Some((start, end)) = widen(next) {
            let taken = overlapping(run, start, end);
            widen(taken);
            files.extend(taken);
        }
    }
    files
}

pub(super) fn overlapping<'a>(run: &'a [File], first: &[u8], last: &[u8]) -> &'a [File] {
    let rest = &run[run.partition_point(|file| *file.last < *first)..];
    &rest[..rest.partition_point(|file| *file.first <= *last)]
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Files of a mebibyte, each `width` keys wide, over the keys from 1 to 240.
    fn run(level: i32, width: u8) -> impl Iterator<Item = File> {
        (1..=240).step_by(width.into()).map(move |first: u8| File {
            name: format!("{level}/{first}"),
            level,
            first: vec![first],
            last: vec![first + (width - 1)],
            bytes: MIB,
            entries: 1000,
            deletions: 0,
        })
    }

    #[test]
    fn a_step_takes_what_fits_and_all_that_is_beneath_it() {
        let files: Vec<_> = run(1, 6).chain(run(2, 4)).chain(run(3, 3)).collect();
        let Some(Step::Merge { files, through }) = next_step(&files, &(1..=3), &[], 8 * MIB) else {
            panic!("nothing needs splitting")
        };
        let names: Vec<_> = files.iter().map(|file| &file.name[..]).collect();
        assert_eq!((names, through), (vec!["1/1", "2/1", "2/5", "3/1", "3/4", "3/7"], &[5][..]));
    }

    #[test]
    fn a_file_that_covers_too_much_is_split_first() {
        let files: Vec<_> = run(1, 240).chain(run(2, 2)).collect();
        let split = Step::Split(&files[0]);
        assert_eq!(next_step(&files, &(1..=2), &[], 8 * MIB), Some(split));
        assert_eq!(next_step(&files, &(1..=2), &[1], 8 * MIB), None);
    }

    #[test]
    fn a_file_is_not_split_if_its_pieces_would_cover_as_much() {
        let files: Vec<_> = run(1, 2).chain((2..=40).flat_map(|level| run(level, 240))).collect();
        assert!(matches!(next_step(&files, &(1..=40), &[], 8 * MIB), Some(Step::Merge { .. })));
    }

    #[test]
    fn wide_files_are_split_if_most_of_a_step_would_be_done_again() {
        let files: Vec<_> = run(1, 60).chain(run(3, 1)).collect();
        assert!(matches!(next_step(&files, &(1..=3), &[], 80 * MIB), Some(Step::Split(_))));
        assert!(matches!(next_step(&files, &(1..=3), &[], 200 * MIB), Some(Step::Merge { .. })));
    }
}

//! Where Linux keeps the limits on this process, in either version of control groups.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// The directories of the process's group for `controller`, and of every group above it. In a container only
/// the top one exists. `root` is that of the file system.
pub(crate) fn directories(root: &Path, controller: &str) -> Vec<PathBuf> {
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let of_line = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let mount = match controllers {
            "" => root.join("sys/fs/cgroup"),
            _ if controllers.split(',').any(|name| name == controller) => {
                root.join("sys/fs/cgroup").join(controller)
            }
            _ => return None,
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        Some(Vec::from_iter(groups.map(|it| mount.join(it))))
    };
    memberships.lines().filter_map(of_line).flatten().collect()
}

/// A file system with just these files.
#[cfg(test)]
pub(crate) fn root_with(files: &[(&str, &str)]) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    root
}

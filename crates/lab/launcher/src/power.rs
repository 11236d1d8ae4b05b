//! True power cuts on one machine.
//!
//! Killing a process keeps the page cache, so it cannot show that a sync was left out. Here each
//! node has an ext4 file system of its own, in an image behind a loop device. Shutting that down
//! without flushing its journal loses all that was not synced.
//!
//! The mounts are in a private namespace, and their loop devices clear themselves. So the kernel
//! removes both when the last process ends, however it ends.

use nix::mount::{MntFlags, MsFlags, mount, umount, umount2};
use nix::sched::{CloneFlags, unshare};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The image is sparse, so this is only a limit.
const IMAGE_BYTES: u64 = 32 << 30;
const NO_LOG_FLUSH: u32 = 2;
/// Hidden, so that a node does not take them for a stranger's.
const SYNCED_CANARY: &str = ".synced";
const UNSYNCED_CANARY: &str = ".unsynced";
const CANARY: &[u8] = b"written just before the power was cut";

/// Proof that this thread, and those that it starts later, can cut the power.
#[derive(Debug, Clone, Copy)]
pub struct PowerSwitch(());

impl PowerSwitch {
    /// Enters a private mount namespace, and tries a power cut in `scratch`. Call it before starting
    /// any thread that will use the cluster. The error says what this machine lacks.
    pub fn claim(scratch: &Path) -> io::Result<PowerSwitch> {
        unshare(CloneFlags::CLONE_NEWNS).map_err(|error| {
            io::Error::other(format!("they need root, and the right to mount ({error})"))
        })?;
        mount(
            None::<&str>,
            "/",
            None::<&str>,
            MsFlags::MS_REC | MsFlags::MS_PRIVATE,
            None::<&str>,
        )?;
        let volume = Volume::create(&scratch.join("trial"))?;
        volume.place_canary()?;
        volume.cut()?;
        volume.recover()?;
        let (path, image) = (volume.path.clone(), volume.image());
        drop(volume);
        fs::remove_dir(path)?;
        fs::remove_file(image)?;
        Ok(PowerSwitch(()))
    }
}

/// A mounted file system. Dropping it unmounts it, and leaves its image.
#[derive(Debug)]
pub struct Volume {
    path: PathBuf,
}

impl Volume {
    /// Makes an image beside `path`, and mounts it there.
    pub fn create(path: &Path) -> io::Result<Volume> {
        fs::create_dir(path)?;
        let volume = Volume { path: path.to_owned() };
        File::create_new(volume.image())?.set_len(IMAGE_BYTES)?;
        let lazily = "lazy_itable_init=1,lazy_journal_init=1";
        run(Command::new("mkfs.ext4").args(["-q", "-F", "-E", lazily]).arg(volume.image()))?;
        volume.mount()?;
        Ok(volume)
    }

    /// Makes a file durable, so that [`Volume::recover`] can tell that such files survive.
    pub fn place_canary(&self) -> io::Result<()> {
        let mut file = File::create(self.path.join(SYNCED_CANARY))?;
        file.write_all(CANARY)?;
        file.sync_all()?;
        File::open(&self.path)?.sync_all()
    }

    /// From now on nothing reaches the image, not even syncs that are under way.
    pub fn cut(&self) -> io::Result<()> {
        File::create_new(self.path.join(UNSYNCED_CANARY))?.write_all(CANARY)?;
        shut_down(&File::open(&self.path)?)
    }

    /// Mounts it again, once nothing uses it. Returns whether the cut lost what was not synced.
    pub fn recover(&self) -> io::Result<bool> {
        umount(&self.path)?;
        self.mount()?;
        let [synced, unsynced] = [SYNCED_CANARY, UNSYNCED_CANARY].map(|name| {
            let path = self.path.join(name);
            let survived = fs::read(&path).is_ok_and(|bytes| bytes == CANARY);
            _ = fs::remove_file(path);
            survived
        });
        if !synced {
            return Err(io::Error::other("this machine's ext4 lost a file that was synced"));
        }
        Ok(!unsynced)
    }

    fn mount(&self) -> io::Result<()> {
        let options = "loop,discard,noinit_itable";
        run(Command::new("mount")
            .args(["-t", "ext4", "-o", options])
            .arg(self.image())
            .arg(&self.path))
    }

    fn image(&self) -> PathBuf {
        self.path.with_extension("ext4")
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = umount2(&self.path, MntFlags::MNT_DETACH);
    }
}

#[allow(unsafe_code)]
fn shut_down(root: &File) -> io::Result<()> {
    nix::ioctl_read!(ext4_ioc_shutdown, b'X', 125, u32);
    let mut flags = NO_LOG_FLUSH;
    // SAFETY: the descriptor is open, and the kernel reads one `u32` from `flags`.
    unsafe { ext4_ioc_shutdown(root.as_raw_fd(), &mut flags) }?;
    Ok(())
}

fn run(command: &mut Command) -> io::Result<()> {
    let name = command.get_program().display().to_string();
    let output = command
        .output()
        .map_err(|error| io::Error::other(format!("cannot run {name}: {error}")))?;
    if !output.status.success() {
        let reason = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("{name} failed: {}", reason.trim())));
    }
    Ok(())
}

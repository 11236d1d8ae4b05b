//! A disk in memory that promises no more than [`Disk`] does.

use crate::log::{
    block::PAGE_BYTES,
    disk::{Access, Disk, DiskFile},
};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use std::{
    collections::BTreeMap,
    io::{ErrorKind, Result},
    sync::Arc,
};

pub(super) const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Image {
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<Naming>,
    files: Vec<File>,
}

type Names = BTreeMap<String, usize>;

/// A file loses a name, gains one, or both at once.
#[derive(Clone)]
struct Naming {
    file: usize,
    from: Option<String>,
    to: Option<String>,
}

#[derive(Clone, Default)]
struct File {
    visible: Vec<u8>,
    durable: Vec<u8>,
    /// Each with the opening that made it. A sync covers only those of its own.
    unsynced: Vec<(u64, Change)>,
}

#[derive(Clone)]
enum Change {
    Sector(usize, Vec<u8>),
    Length(usize),
}

impl Naming {
    fn apply(&self, names: &mut Names) {
        self.from.as_ref().map(|from| names.remove(from));
        names.extend(self.to.clone().map(|to| (to, self.file)));
    }
}

impl Change {
    fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Change::Length(length) => contents.resize(*length, 0),
            Change::Sector(offset, bytes) => {
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }
}

impl Image {
    /// Keeps any of the sectors and changes of name that were not synced, the sectors in any order.
    pub(super) fn cut_power(&mut self, random: &mut StdRng) {
        let chance = [0.0, 0.5, 0.9, 0.98][random.random_range(0..4)];
        for naming in self.unsynced_names.drain(..).filter(|_| random.random()) {
            naming.apply(&mut self.durable_names);
        }
        self.names = self.durable_names.clone();
        for file in &mut self.files {
            file.unsynced.shuffle(random);
            for (_, change) in file.unsynced.drain(..).filter(|_| random.random_bool(chance)) {
                change.apply(&mut file.durable);
            }
            file.visible = file.durable.clone();
        }
    }

    pub(super) fn contents(&mut self, name: &str) -> &mut Vec<u8> {
        &mut self.files[self.names[name]].visible
    }

    fn rename(&mut self, file: usize, from: Option<&str>, to: Option<&str>) {
        let naming = Naming { file, from: from.map(String::from), to: to.map(String::from) };
        naming.apply(&mut self.names);
        self.unsynced_names.push(naming);
    }
}

/// After a given number of calls its process is dead. Later ones still work, but leave no trace.
#[derive(Clone)]
pub(super) struct SimulatedDisk(Arc<Mutex<Life>>);

struct Life {
    image: Image,
    calls: u64,
    last_call: u64,
    remains: Option<Image>,
}

struct Opening {
    disk: SimulatedDisk,
    file: usize,
    id: u64,
    access: Access,
}

impl SimulatedDisk {
    pub(super) fn new(mut image: Image, last_call: u64) -> SimulatedDisk {
        image.files.iter_mut().flat_map(|file| &mut file.unsynced).for_each(|(id, _)| *id = 0);
        SimulatedDisk(Arc::new(Mutex::new(Life { image, calls: 0, last_call, remains: None })))
    }

    pub(super) fn is_dead(&self) -> bool {
        self.0.lock().remains.is_some()
    }

    /// What it held when its process died, or holds now.
    pub(super) fn remains(&self) -> Image {
        let life = self.0.lock();
        life.remains.as_ref().unwrap_or(&life.image).clone()
    }

    fn call(&self) -> MutexGuard<'_, Life> {
        let mut life = self.0.lock();
        if life.calls == life.last_call {
            life.remains = Some(life.image.clone());
        }
        life.calls += 1;
        life
    }

    fn change_name(&self, from: &str, to: Option<&str>) -> Result<()> {
        let image = &mut self.call().image;
        image.rename(*image.names.get(from).ok_or(ErrorKind::NotFound)?, Some(from), to);
        Ok(())
    }
}

impl Disk for SimulatedDisk {
    fn names(&self) -> Result<Vec<String>> {
        Ok(self.0.lock().image.names.keys().cloned().collect())
    }

    fn open(&self, name: &str, access: Access) -> Result<Box<dyn DiskFile>> {
        let Life { image, calls, .. } = &mut *self.call();
        if access != Access::Direct && !image.names.contains_key(name) {
            image.files.push(File::default());
            image.rename(image.files.len() - 1, None, Some(name));
        }
        let file = *image.names.get(name).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(Opening { disk: self.clone(), file, id: *calls, access }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.change_name(from, Some(to))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.change_name(name, None)
    }

    fn sync(&self) -> Result<()> {
        let Life { image, last_call, remains, .. } = &mut *self.call();
        // Few calls are of this kind, so a third of the processes die at their first.
        if *last_call % 3 == 1 && !image.unsynced_names.is_empty() {
            remains.get_or_insert_with(|| image.clone());
        }
        (image.durable_names, image.unsynced_names) = (image.names.clone(), Vec::new());
        Ok(())
    }
}

impl Opening {
    fn change(&self, changes: impl IntoIterator<Item = Change>) -> Result<()> {
        let file = &mut self.disk.call().image.files[self.file];
        for change in changes {
            change.apply(&mut file.visible);
            file.unsynced.push((self.id, change));
        }
        Ok(())
    }

    fn sync_where(&self, is_covered: impl Fn(u64) -> bool) -> Result<()> {
        let file = &mut self.disk.call().image.files[self.file];
        for (_, change) in file.unsynced.extract_if(.., |(id, _)| is_covered(*id)) {
            change.apply(&mut file.durable);
        }
        Ok(())
    }

    fn check_alignment(&self, offset: u64, bytes: &[u8]) {
        let bits = offset as usize | bytes.len() | bytes.as_ptr().addr();
        assert!(self.access == Access::Cached || bits.is_multiple_of(PAGE_BYTES));
    }
}

impl DiskFile for Opening {
    fn length(&self) -> Result<u64> {
        Ok(self.disk.0.lock().image.files[self.file].visible.len() as u64)
    }

    fn set_length(&self, bytes: u64) -> Result<()> {
        self.change([Change::Length(bytes as usize)])
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.check_alignment(offset, buffer);
        let file = &self.disk.0.lock().image.files[self.file];
        std::io::Read::read(&mut file.visible.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.check_alignment(offset, bytes);
        let sectors = (offset as usize..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES));
        self.change(sectors.map(|(offset, bytes)| Change::Sector(offset, bytes.to_vec())))
    }

    fn sync(&self) -> Result<()> {
        self.sync_where(|id| id == self.id)
    }

    fn sync_and_drop_cache(&self) -> Result<()> {
        self.sync_where(|_| true)
    }
}

//! A node's disk: a real ext4 file system on a loop device, whose image is in memory.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rustix::fs::{FallocateFlags, fallocate};

use super::system;
use crate::copies;
use crate::record::files_below;

pub struct Disk {
    /// Where it is mounted. Its image and its backup are beside it.
    root: String,
}

impl Disk {
    pub fn create(name: &str) -> Result<Disk> {
        let disk = Disk { root: format!("/run/{name}") };
        fs::create_dir(&disk.root)?;
        File::create(format!("{}.image", disk.root))?.set_len(4 << 30)?;
        let lean = "-b 4096 -m 0 -N 65536 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1";
        system(&format!("mkfs.ext4 -q {lean} {}.image", disk.root), "")?;
        disk.mount()?;
        Ok(disk)
    }

    /// The node's data folder.
    pub fn dir(&self) -> PathBuf {
        Path::new(&self.root).join("data")
    }

    /// From now on every write and sync fails, and nothing unsynced reaches the device.
    pub fn fail(&self) -> Result<()> {
        const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
        const WITHOUT_FLUSHING: u32 = 2;
        let root = File::open(&self.root)?;
        // SAFETY: this ioctl reads one u32 through the pointer, which is to a constant.
        let status =
            unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &WITHOUT_FLUSHING) };
        ensure!(status == 0, "cannot shut {} down: {}", self.root, std::io::Error::last_os_error());
        Ok(())
    }

    pub fn freeze(&self) -> Result<()> {
        system(&format!("fsfreeze --freeze {}", self.root), "")
    }

    pub fn thaw(&self) -> Result<()> {
        system(&format!("fsfreeze --unfreeze {}", self.root), "")
    }

    /// After [`Disk::fail`], brings back what had reached the device, as a reboot would.
    pub fn remount(&self) -> Result<()> {
        let unmount = || system(&format!("umount {}", self.root), "");
        // The census may be looking at it.
        for _ in 0..100 {
            if unmount().is_ok() {
                return self.mount();
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        unmount().and_then(|()| self.mount())
    }

    pub fn back_up(&self) -> Result<()> {
        fs::remove_dir_all(self.backup()).ok();
        system(&format!("cp -a {0}/data {0}.backup", self.root), "")
    }

    /// Where [`Disk::back_up`] has put its copy of the data folder.
    pub fn backup(&self) -> String {
        format!("{}.backup", self.root)
    }

    pub fn restore(&self) -> Result<()> {
        self.put_back("backup")
    }

    /// Keeps a copy of a folder in which a bank has just been created.
    pub fn keep_early_image(&self) -> Result<()> {
        system(&format!("cp -a {0}/data {0}.early", self.root), "")
    }

    pub fn restore_early_image(&self) -> Result<()> {
        self.put_back("early")
    }

    fn put_back(&self, copy: &str) -> Result<()> {
        self.empty()?;
        system(&format!("cp -a {0}.{copy} {0}/data", self.root), "")?;
        self.sync()
    }

    /// Whether any file of a replica's log is left, however damaged.
    pub fn has_log(&self) -> bool {
        let files = files_below(&self.dir());
        let mut names = files.iter().filter(|it| it.parent() == Some(self.dir().as_ref()));
        names.any(|it| it.file_name().is_some_and(|name| name.to_string_lossy().contains("log")))
    }

    pub fn empty(&self) -> Result<()> {
        fs::remove_dir_all(self.dir())?;
        self.sync()
    }

    /// Spoils about half of the files: by one flipped bit, by cutting them short, or by deleting them.
    pub fn damage(&self, rng: &mut Rng) -> Result<()> {
        let mut files = files_below(&self.dir());
        files.retain(|path| path.metadata().is_ok_and(|file| file.len() > 0));
        rng.shuffle(&mut files);
        for path in &files[..files.len().div_ceil(2)] {
            // A running node may delete a file first.
            let Ok(file) = File::options().read(true).write(true).open(path) else { continue };
            let at = rng.u64(..file.metadata()?.len().max(1));
            match rng.u8(..4) {
                0 => _ = fs::remove_file(path),
                1 => file.set_len(at)?,
                _ => {
                    let mut byte = [0];
                    file.read_at(&mut byte, at)?;
                    file.write_all_at(&[byte[0] ^ 1 << rng.u8(..8)], at)?;
                }
            }
        }
        self.sync()
    }

    /// Flips a bit in every 16 KiB of the files in `volumes`, and one in each other file.
    pub fn decay(&self, rng: &mut Rng) -> Result<()> {
        for path in files_below(&self.dir()) {
            let Ok(file) = File::options().read(true).write(true).open(&path) else { continue };
            let len = file.metadata()?.len();
            let is_volume = path.starts_with(self.dir().join("volumes"));
            for _ in 0..if is_volume { len.div_ceil(16 << 10) } else { len.min(1) } {
                let (at, mut byte) = (rng.u64(..len), [0]);
                file.read_at(&mut byte, at)?;
                file.write_all_at(&[byte[0] ^ 1], at)?;
            }
        }
        self.sync()
    }

    /// The names of the files in the data folder that are snapshots.
    pub fn snapshots(&self) -> BTreeSet<String> {
        let files = fs::read_dir(self.dir()).into_iter().flatten().flatten();
        let names = files.filter_map(|file| file.file_name().into_string().ok());
        names.filter(|name| name.starts_with("snapshot-") && !name.contains('.')).collect()
    }

    /// Whether a replica has begun to write its state for `allback stop`.
    pub fn has_portable_state(&self) -> bool {
        let mut files = fs::read_dir(self.dir()).into_iter().flatten().flatten();
        files.any(|file| file.file_name().to_string_lossy().contains("portable-state"))
    }

    /// The tables of which it has a saved copy.
    pub fn copies(&self) -> BTreeSet<String> {
        let files = files_below(&self.dir().join("tables"));
        files.into_iter().flat_map(copies::in_file).map(|found| found.name).collect()
    }

    /// Takes all the free space. Call it again to take what has been freed since.
    pub fn fill(&self) -> Result<()> {
        let filler = File::options().create(true).append(true).open(self.filler())?;
        for step in [1 << 28, 1 << 20, 1 << 12] {
            while fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), step)
                .is_ok()
            {}
        }
        Ok(())
    }

    /// Takes all the free space but so many bytes.
    pub fn fill_but(&self, bytes: u64) -> Result<()> {
        self.fill()?;
        let filler = File::options().write(true).open(self.filler())?;
        filler.set_len(filler.metadata()?.len().saturating_sub(bytes))?;
        self.sync()
    }

    /// From now on its files are on the file system of `host`. Its node must be down, and neither may fail later.
    pub fn move_onto(&self, host: &Disk) -> Result<()> {
        let place = format!("{}/{}", host.root, self.root.replace('/', "-"));
        system(&format!("cp -a {} {place}", self.root), "")?;
        system(&format!("mount --bind {place} {}", self.root), "")
    }

    pub fn make_room(&self) -> Result<()> {
        fs::remove_file(self.filler())?;
        self.sync()
    }

    fn filler(&self) -> String {
        format!("{}/filler", self.root)
    }

    fn sync(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.root)?)?)
    }

    fn mount(&self) -> Result<()> {
        system(&format!("mount -o loop,discard,noinit_itable {0}.image {0}", self.root), "")
    }
}

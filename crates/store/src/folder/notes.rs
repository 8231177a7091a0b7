//! Where real folders keep their [notes](super::Folder::note): in a directory of this user's, on a file
//! system in memory.
//!
//! That is below `$RUNTIME_DIRECTORY`, which systemd sets, or else below `/dev/shm`. A note is named
//! after its folder's device, inode and time of creation, so all of a host's nodes and containers can share the place.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// How `statfs` names tmpfs.
const TMPFS: u32 = 0x0102_1994;

/// The file of one folder's note.
#[derive(Clone, Debug)]
pub(super) struct Note {
    place: PathBuf,
    name: String,
}

impl Note {
    /// The note of the directory that has this `metadata`.
    pub fn of(metadata: &fs::Metadata) -> Self {
        let named = std::env::var_os("RUNTIME_DIRECTORY");
        let base = named.and_then(|it| std::env::split_paths(&it).next());
        Self::below(base.as_deref().unwrap_or(Path::new("/dev/shm")), metadata)
    }

    fn below(base: &Path, metadata: &fs::Metadata) -> Self {
        let place = base.join(format!("larkspur-{}", rustix::process::geteuid().as_raw()));
        // A folder that is removed and made again may get the same inode.
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = born.unwrap_or_default().as_nanos();
        Self { place, name: format!("{}-{}-{born}", metadata.dev(), metadata.ino()) }
    }

    /// Its path, in a place that is fit for it. That is made anew each time, since a logout may remove it.
    fn path(&self) -> io::Result<PathBuf> {
        let unfit = |why: String| io::Error::other(format!("{}: {why}", self.place.display()));
        match fs::DirBuilder::new().mode(0o700).create(&self.place) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                return Err(unfit(error.to_string()));
            }
            _ => {}
        }
        let it = fs::symlink_metadata(&self.place)?;
        if !it.is_dir() || it.uid() != rustix::process::geteuid().as_raw() || it.mode() & 0o22 != 0
        {
            return Err(unfit("another user can write there".into()));
        }
        if u32::try_from(rustix::fs::statfs(&self.place)?.f_type) != Ok(TMPFS) {
            return Err(unfit("it is not on a tmpfs".into()));
        }
        Ok(self.place.join(&self.name))
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(self.path()?)
    }

    /// Writes over it, so that a process that is killed leaves the old note or the new one.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            // A note that stayed in an unfit place would be believed once that is put right.
            return fs::remove_file(self.place.join(&self.name));
        }
        let file =
            fs::File::options().create(true).truncate(false).write(true).open(self.path()?)?;
        file.set_len(bytes.len() as u64)?;
        file.write_all_at(bytes, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn each_folder_has_its_own_note_and_only_in_a_private_place() {
        let [base, first, second] = [(); 3].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let note = |it: &Path| Note::below(base.path(), &it.metadata().unwrap());
        let (one, other) = (note(first.path()), note(second.path()));
        one.write(b"longer").and(one.write(b"one")).and(other.write(b"other")).unwrap();
        assert_eq!([one.read().unwrap(), other.read().unwrap()], [&b"one"[..], b"other"]);

        fs::set_permissions(&one.place, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(one.read().is_err() && one.write(b"one").is_err());
        fs::remove_dir_all(&one.place).unwrap();
        symlink(second.path(), &one.place).unwrap();
        assert!(one.write(b"one").is_err());
        fs::remove_file(&one.place).unwrap();
        assert!(one.read().is_err() && one.write(b"one").is_ok());
    }

    #[test]
    fn a_note_can_be_removed_while_its_place_is_unfit() {
        let base = tempfile::tempdir_in("/dev/shm").unwrap();
        let note = Note::below(base.path(), &base.path().metadata().unwrap());
        let set_mode = |mode| fs::set_permissions(&note.place, fs::Permissions::from_mode(mode));
        note.write(b"stale").and(set_mode(0o777)).unwrap();
        _ = note.write(&[]);
        set_mode(0o700).unwrap();
        assert!(note.read().is_err());
    }
}

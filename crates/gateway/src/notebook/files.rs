//! The files behind a notebook.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The end of the name of a file that is not yet whole.
pub(crate) const DRAFT: &str = ".new";

/// Files. Each change is durable once it returns.
pub(crate) trait Files: Send + Sync {
    /// The names in `folder`.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// The text of a file, which is empty if there is none.
    fn read(&self, name: &str) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&self.load(name)?).into())
    }
    /// The bytes of a file, which are none if there is none.
    fn load(&self, name: &str) -> io::Result<Vec<u8>>;
    /// The bytes of a file in `range`, as far as it has them.
    fn load_range(&self, name: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
        Ok(self.load(name)?.into_iter().take(range.end).skip(range.start).collect())
    }
    /// Replaces all of a file with `bytes`, or none of it.
    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn append(&self, name: &str, text: &str) -> io::Result<()>;
    fn replace(&self, name: &str, text: &str) -> io::Result<()> {
        self.store(name, text.as_bytes())
    }
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Whether a call can block its thread.
    fn may_block(&self) -> bool {
        true
    }
}

/// The notebook's folder, and `data_dir` as it was when this process locked it.
pub(super) struct Folder(PathBuf, File);

fn data_dir_of(folder: &Path) -> &Path {
    folder.ancestors().nth(2).unwrap_or(folder)
}

/// Of the folders beside `folder` that are of its chain, the one that was last changed. The probe
/// changes the one in use in every slot.
fn last_used(folder: &Path) -> io::Result<Option<PathBuf>> {
    let chain = |path: &Path| Some(path.file_name()?.to_str()?.split_once('-')?.0.to_owned());
    let list = fs::read_dir(folder.parent().unwrap_or(folder));
    let entries: Vec<_> = or_nothing(list.and_then(Iterator::collect))?;
    let mut last = None;
    for path in entries.iter().map(fs::DirEntry::path) {
        // An operator's copy, such as `CHAIN-KEY.old`, is not among them.
        if chain(&path) == chain(folder) && path.as_os_str().len() == folder.as_os_str().len() {
            last = last.max(Some((fs::metadata(&path)?.modified()?, path)));
        }
    }
    Ok(last.map(|(_, path)| path))
}

impl Folder {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let locked = File::open(data_dir_of(&folder))?;
        let inherited = if folder.try_exists()? { None } else { last_used(&folder)? };
        Ok(Self(inherited.unwrap_or(folder), locked))
    }

    /// Where to write `name`, unless `data_dir` has been removed or replaced, and so has no lock.
    fn writable(&self, name: &str) -> io::Result<PathBuf> {
        let (now, locked) = (fs::metadata(data_dir_of(&self.0))?, self.1.metadata()?);
        let is_locked = (now.dev(), now.ino()) == (locked.dev(), locked.ino());
        is_locked.then(|| self.0.join(name)).ok_or_else(|| io::Error::other("it has been replaced"))
    }

    /// Replaces the file `name` with a new one that `fill` has written, or leaves it as it was.
    fn write_anew(
        &self,
        name: &str,
        fill: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        let (draft, path) = (self.writable(&format!("{name}{DRAFT}"))?, self.0.join(name));
        fs::create_dir_all(path.parent().unwrap_or(&self.0))?;
        let mut file = File::create(&draft)?;
        let written = fill(&mut file).and_then(|()| file.sync_data());
        written.inspect_err(|_| _ = fs::remove_file(&draft))?;
        fs::rename(draft, &path)?;
        self.sync_above(&path)
    }

    /// Syncs the folders that lead to `file`, from `data_dir` on.
    fn sync_above(&self, file: &Path) -> io::Result<()> {
        let data_dir = data_dir_of(&self.0);
        let mut above = file.ancestors().skip(1).take_while(|it| it.starts_with(data_dir));
        above.try_for_each(|folder| File::open(folder)?.sync_all())
    }
}

impl Files for Folder {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let names = fs::read_dir(self.0.join(folder)).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
        });
        or_nothing(names)
    }

    fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        or_nothing(fs::read(self.0.join(name)))
    }

    fn load_range(&self, name: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
        or_nothing(File::open(self.0.join(name)).and_then(|mut file| {
            let mut bytes = Vec::with_capacity(range.len());
            file.seek(SeekFrom::Start(range.start as u64))?;
            file.take(range.len() as u64).read_to_end(&mut bytes).map(|_| bytes)
        }))
    }

    fn append(&self, name: &str, text: &str) -> io::Result<()> {
        let path = self.writable(name)?;
        fs::create_dir_all(path.parent().unwrap_or(&self.0))?;
        let mut file = File::options().create(true).append(true).open(&path)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        self.sync_above(&path)
    }

    fn store(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_anew(name, |file| file.write_all(bytes))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.writable(name)?;
        or_nothing(fs::remove_file(&path))?;
        // An earlier try may have removed the file, and failed to sync.
        or_nothing(self.sync_above(&path))
    }
}

fn or_nothing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(it) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_key_finds_the_files_of_the_old_one_and_another_chain_does_not() {
        let data_dir = tempfile::tempdir().unwrap();
        let open = |name| Folder::open(data_dir.path().join("gateway").join(name)).unwrap();
        open("aa-01").store("puts/first", b"payload").unwrap();
        open("aa-02").store("puts/second", b"payload").unwrap();
        let counts =
            ["aa-01", "aa-02", "aa-03", "bb-01"].map(|name| open(name).list("puts").unwrap().len());
        assert_eq!(counts, [2, 2, 2, 0]);
    }
}

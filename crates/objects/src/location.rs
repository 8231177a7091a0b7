//! Chooses the store that an archive's location names.

use std::path::Path;
use std::sync::Arc;

use crate::s3::S3;
use crate::store::{Failure, Store, open_folder};

/// Opens the store at `location`. S3's address and keys come from the `AWS_*` variables. A store
/// that is down is no error here, because a gateway must start and serve without it.
pub fn open(location: &str, data_dir: &Path) -> Result<Arc<dyn Store>, Failure> {
    if let Some(path) = location.strip_prefix("s3://") {
        let text = |text: std::ffi::OsString| text.to_string_lossy().into_owned();
        let environment = std::env::vars_os().map(|(name, value)| (text(name), text(value)));
        Ok(Arc::new(S3::open(path, environment)?))
    } else if location.contains("://") {
        Err("expected a folder, or s3://BUCKET/PREFIX".into())
    } else {
        open_folder(location, data_dir)
    }
}

//! The `colluders_max` under which a folder's custody was assigned.
//!
//! In a set with stakes, or of version 2, that setting decides who keeps which columns. Under another value a node
//! would take its files for damaged or for another's, and all would seek each blob where it is not. So the first
//! such slot marks the folder with an empty file, and a start with another value is refused. Until then the
//! setting is free, which lets a chain lower it before it names version 2.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use larkspur_protocol::Input;
use larkspur_runtime::InputSender;
use larkspur_store::Folder;
use larkspur_wire::{FIRST_VERSION, Share, SlotInfo};

use crate::error::InvalidSetting;

const PREFIX: &str = "colluders-";

fn mark(colluders_max: Share) -> String {
    format!("{PREFIX}{}", colluders_max.get())
}

/// Refuses a folder whose file `names` show that it was used under another `colluders_max`.
pub(super) fn check(names: &[String], colluders_max: Share) -> Result<(), InvalidSetting> {
    let own = mark(colluders_max);
    let Some(other) = names.iter().find(|name| name.starts_with(PREFIX) && **name != own) else {
        return Ok(());
    };
    let problem = format!(
        "the blobs in `data_dir` were assigned under {}, and another value would lose them; put it \
         back, or, if that value was a mistake, remove the file {other}",
        &other[PREFIX.len()..]
    );
    Err(InvalidSetting::new("network.colluders_max", problem))
}

/// Passes inputs on to `send_input`, but marks `folder` before the first slot whose custody depends on
/// `colluders_max`. The store syncs the folder before it saves any of that.
pub(super) fn mark_before(
    send_input: InputSender,
    folder: Arc<dyn Folder>,
    colluders_max: Share,
) -> InputSender {
    let is_marked = AtomicBool::new(false);
    let depends_on_it = |info: &Arc<SlotInfo>| {
        info.validators.is_staked() || info.validators.version() > FIRST_VERSION
    };
    Arc::new(move |input| {
        let slots = match &input {
            Input::Joined(slots) => &slots[..],
            Input::Slot(info) => std::slice::from_ref(info),
            _ => &[],
        };
        if slots.iter().any(depends_on_it) && !is_marked.load(Ordering::Relaxed) {
            // A failing disk shows in the health, and the next slot tries again.
            let failure = folder.create(&mark(colluders_max)).err().map(|error| error.kind());
            is_marked
                .store(matches!(failure, None | Some(ErrorKind::AlreadyExists)), Ordering::Relaxed);
        }
        send_input(input)
    })
}

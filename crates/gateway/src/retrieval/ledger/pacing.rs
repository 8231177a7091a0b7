//! Handing the [pace](crate::retrieval::pace) from one run of a gateway to the next.

use larkspur_wire::Time;
use tokio::time::sleep;

use super::{Boot, Ledger};
use crate::retrieval::clock::Clock;

const NOTE: &str = "pace";

impl Ledger {
    /// Has the gateway note its pace by the uptime of this `boot`.
    pub fn with_boot(self, boot: Option<Boot>) -> Self {
        Self { boot, ..self }
    }

    /// Takes in that the chain's time is at most `time_max`, as a challenge has shown.
    pub(crate) fn refute_pace(&self, time_max: Time) {
        self.pace.lock().refute(time_max);
    }

    /// Takes in what the last run has noted.
    pub(in crate::retrieval) async fn recall_pace(&self, clock: &Clock) {
        if let Some(boot) = &self.boot {
            let text = self.notebook.insist(|files| files.read(NOTE)).await;
            self.pace.lock().recall(boot, &text, clock());
        }
    }

    /// Notes the pace whenever it has changed, until it is dropped.
    pub(in crate::retrieval) async fn note_pace(&self, clock: &Clock) {
        let (Some(boot), mut noted) = (&self.boot, String::new()) else { return };
        let mut was_late = false;
        loop {
            let is_late = self.pace.lock().is_late(self.timing());
            if is_late && !was_late {
                tracing::warn!(
                    "announcements come later than they once did, so 404s wait. If that one was early, \
                     and this gateway cannot put, stop it and remove its note `{NOTE}` in `data_dir`"
                );
            }
            was_late = is_late;
            let text = self.pace.lock().text(boot, clock());
            if let Some(text) = text.filter(|text| *text != noted) {
                noted.clone_from(&text);
                self.notebook.replace(NOTE.into(), text).in_background();
            }
            sleep(super::RETRY_AFTER.0).await;
        }
    }
}

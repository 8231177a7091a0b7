//! Handing the [pace](crate::retrieval::pace) from one run of a gateway to the next.

use tokio::time::sleep;

use super::{Boot, Ledger};

const NOTE: &str = "pace";

impl Ledger {
    /// Has the gateway note its pace by the uptime of this `boot`.
    pub fn with_boot(self, boot: Option<Boot>) -> Self {
        Self { boot, ..self }
    }

    /// Takes in what the last run has noted.
    pub(in crate::retrieval) async fn recall_pace(&self) {
        if let Some(boot) = &self.boot {
            let text = self.notebook.insist(|files| files.read(NOTE)).await;
            self.pace.lock().recall(boot, &text);
        }
    }

    /// Notes the pace whenever it has changed, until it is dropped.
    pub(in crate::retrieval) async fn note_pace(&self) {
        let (Some(boot), mut noted) = (&self.boot, String::new()) else { return };
        loop {
            let text = self.pace.lock().text(boot);
            if let Some(text) = text.filter(|text| *text != noted) {
                noted.clone_from(&text);
                self.notebook.replace(NOTE.into(), text).in_background();
            }
            sleep(super::RETRY_AFTER.0).await;
        }
    }
}

//! Writes whose only purpose is to measure the store's speed and room.

use std::sync::LazyLock;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_objects::lane::REQUESTS_MAX;
use tokio::time::{Instant, sleep};

use crate::retrieval::archive::Archive;
use crate::retrieval::archive::objects::checksum;

/// The longest object of a sample, which is as long as the longest segment.
const PART_BYTES: usize = 512 << 10;
/// How many objects a sample may have. A put writes as many segments at once.
const PARTS_MAX: usize = 8;

/// The name of this process's probe `number`, up to [`PARTS_MAX`]. Some stores take one write a second
/// for each name, so gateways on one archive seldom share these.
fn own_probe(number: usize) -> String {
    static GROUP: LazyLock<usize> = LazyLock::new(|| rand::random::<u8>().into());
    format!("probes/{}", REQUESTS_MAX + *GROUP * (PARTS_MAX + 1) + number)
}

impl Archive {
    /// The longest sample for [`Self::write_sample`].
    pub(crate) const SAMPLE_BYTES_MAX: usize = PARTS_MAX * PART_BYTES;

    /// How long a short write takes once it has its turn, if it succeeds.
    pub(crate) async fn time_a_write(&self) -> Option<Duration> {
        let (path, store) = (self.path(&own_probe(PARTS_MAX)), self.store.clone());
        let write = async move {
            let began = Instant::now();
            store.put(&path, checksum(&path, &[]).to_vec().into(), true).await?;
            Ok(began.elapsed())
        };
        self.writes.request(0, write).await
    }

    /// The same for a read of what that has written.
    pub(crate) async fn time_a_read(&self) -> Option<Duration> {
        let (path, store) = (self.path(&own_probe(PARTS_MAX)), self.store.clone());
        let read = async move {
            let began = Instant::now();
            store.get(&path).await?;
            Ok(began.elapsed())
        };
        self.reads.request(0, read).await
    }

    /// How many bytes the store has taken in this run.
    pub(crate) fn written_bytes(&self) -> u64 {
        self.writes.moved_bytes()
    }

    /// Writes so many `bytes` as a put would. A failure counts like that of any other write.
    pub(crate) async fn write_sample(&self, bytes: usize) {
        let zeros = &vec![0; bytes.min(PART_BYTES)];
        let write = |number: usize| async move {
            let length = PART_BYTES.min(bytes - number * PART_BYTES);
            self.write(&own_probe(number), &zeros[..length]).await
        };
        join_all((0..bytes.div_ceil(PART_BYTES)).map(write)).await;
    }

    /// Gives back the room that a sample of so many `bytes` has taken, once its names may be written again.
    pub(crate) async fn clear_sample(&self, bytes: usize) {
        sleep(Duration::from_secs(2)).await;
        let clear = |number| async move { self.write(&own_probe(number), &[]).await };
        join_all((0..bytes.div_ceil(PART_BYTES)).map(clear)).await;
    }

    /// Tries a write as long as a segment. If that fails, [`Self::watch_room`] takes over.
    pub(crate) async fn probe_room(&self) {
        let bytes = PART_BYTES.min(self.network.capacity());
        self.write_sample(bytes).await;
        self.clear_sample(bytes).await;
    }
}

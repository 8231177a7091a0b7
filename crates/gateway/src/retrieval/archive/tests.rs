use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::stream::BoxStream;
use larkspur_objects::store::Failure;
use larkspur_wire::SLOT;
use object_store::memory::InMemory;
use proptest::prelude::*;
use tokio::time::{Instant, sleep, timeout};

use super::objects::checksum;
use super::*;

const SEGMENT_BYTES: usize = 512 << 10;
const BUSY: Party = Party::Client(0);

/// What a store does with a write that must not replace an object.
#[derive(Clone, Copy, Default, PartialEq)]
enum Condition {
    #[default]
    Honoured,
    Ignored,
    Refused,
}

/// A remote store, whose requests share a link equally.
#[derive(Default)]
struct Remote {
    objects: InMemory,
    /// The link's rate. With none it takes no time.
    mbit: Option<f64>,
    round_trip: Duration,
    condition: Condition,
    /// Reads of the objects whose names have this hang, and writes of them fail.
    broken: Mutex<Option<&'static str>>,
    running: AtomicUsize,
    requests: Mutex<Vec<(&'static str, String)>>,
}

impl Remote {
    fn archive(self) -> (Arc<Self>, Archive) {
        let store = Arc::new(self);
        (store.clone(), Archive::new(store, Network::full_size([0; 32])))
    }

    /// An archive that has so many segments, and then gets its link.
    async fn with_segments(self, count: usize) -> (Arc<Self>, Archive) {
        let (store, archive) = self.archive();
        for number in 0..count {
            let (name, content) =
                (archive.path(&format!("blobs/0/{number}")), vec![0; SEGMENT_BYTES]);
            let object = [&content[..], &checksum(&name, &content)].concat();
            Store::put(&store.objects, &name, object.into(), true).await.unwrap();
        }
        (store, archive)
    }

    async fn carry(&self, kind: &'static str, name: &str, bytes: usize) -> bool {
        self.requests.lock().push((kind, name.into()));
        sleep(self.round_trip).await;
        let mut bits = 8.0 * bytes as f64;
        self.running.fetch_add(1, Ordering::Relaxed);
        while let Some(mbit) = self.mbit.filter(|_| bits > 0.0) {
            sleep(Duration::from_millis(100)).await;
            bits -= mbit * 1e5 / self.running.load(Ordering::Relaxed) as f64;
        }
        self.running.fetch_sub(1, Ordering::Relaxed);
        self.broken.lock().is_none_or(|part| !name.contains(part))
    }

    fn count(&self, kind: &str, part: &str) -> usize {
        self.requests.lock().iter().filter(|it| it.0 == kind && it.1.contains(part)).count()
    }
}

#[async_trait]
impl Store for Remote {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let object = Store::get(&self.objects, name).await?;
        if !self.carry("get", name, object.as_ref().map_or(0, Bytes::len)).await {
            std::future::pending::<()>().await;
        }
        Ok(object)
    }

    async fn put(&self, name: &str, bytes: Bytes, may_replace: bool) -> Result<bool, Failure> {
        if !self.carry("put", name, bytes.len()).await {
            return Err("403 AccessDenied".into());
        }
        if !may_replace && self.condition == Condition::Refused {
            return Err("501 NotImplemented".into());
        }
        let may_replace = may_replace || self.condition == Condition::Ignored;
        Store::put(&self.objects, name, bytes, may_replace).await
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        Store::list(&self.objects, folder)
    }

    fn is_remote(&self) -> bool {
        true
    }
}

/// The errors of reading the segments with these `numbers` at once.
async fn read_failures(
    archive: &Archive,
    numbers: impl Iterator<Item = usize>,
) -> Vec<ArchiveError> {
    let read = async |number| {
        archive
            .insist(|| archive.read_shared(Some(BUSY), format!("blobs/0/{number}"), SEGMENT_BYTES))
            .await
    };
    join_all(numbers.map(read)).await.into_iter().filter_map(Result::err).collect()
}

/// The link carries all 64 segments in 27 s, and a get may take 60.
#[tokio::test(start_paused = true)]
async fn requests_that_share_a_narrow_link_do_not_time_out_together() {
    let (_, archive) = Remote { mbit: Some(10.0), ..Remote::default() }.with_segments(64).await;
    let began = Instant::now();
    let small = async {
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(1), archive.probe()).await
    };
    assert_eq!(tokio::join!(read_failures(&archive, 0..64), small), (Vec::new(), Ok(Ok(()))));
    assert!(began.elapsed() < Duration::from_secs(30) && !archive.has_failed_lately());
}

#[tokio::test(start_paused = true)]
async fn a_quiet_party_does_not_wait_for_a_busy_ones_reads_on_a_narrow_link() {
    let (_, archive) = Remote { mbit: Some(10.0), ..Remote::default() }.with_segments(65).await;
    let quiet = async {
        sleep(Duration::from_secs(1)).await;
        let read = archive.read_shared(Some(Party::Client(1)), "blobs/0/64".into(), SEGMENT_BYTES);
        timeout(Duration::from_secs(8), read).await.is_ok_and(|segment| segment.is_ok())
    };
    assert_eq!(tokio::join!(read_failures(&archive, 0..64), quiet), (Vec::new(), true));
}

#[tokio::test(start_paused = true)]
async fn writes_that_share_a_link_of_under_one_megabit_all_succeed() {
    let ((_, archive), segment) =
        (Remote { mbit: Some(0.7), ..Remote::default() }.archive(), vec![0; SEGMENT_BYTES]);
    let writes = (0..32).map(|number| archive.put_segment(0, number, &segment));
    assert_eq!(join_all(writes).await, [Ok(()); 32]);
}

#[tokio::test(start_paused = true)]
async fn a_far_but_wide_path_carries_a_whole_blob_in_a_few_round_trips() {
    let round_trip = Duration::from_secs(2);
    let (_, archive) = Remote { round_trip, ..Remote::default() }.with_segments(64).await;
    assert_eq!(timeout(7 * round_trip, read_failures(&archive, 0..64)).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn reads_of_one_segment_are_one_request_so_one_that_hangs_holds_up_no_other() {
    let (store, archive) = Remote { mbit: Some(10.0), ..Remote::default() }.with_segments(2).await;
    *store.broken.lock() = Some("blobs/0/0");
    let sound = timeout(Duration::from_secs(1), read_failures(&archive, [1; 100].into_iter()));
    let (hung, sound) = tokio::join!(biased; read_failures(&archive, [0; 100].into_iter()), sound);
    assert_eq!((sound, store.count("get", "blobs/0/1")), (Ok(Vec::new()), 1));
    assert_eq!(hung, [ArchiveError::Unreadable; 100]);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_began_before_a_write_does_not_hide_it_from_a_later_one() {
    let (store, archive) = Remote { round_trip: SLOT / 2, ..Remote::default() }.archive();
    let later = async {
        sleep(SLOT / 4).await;
        let name = archive.path("blobs/0/0");
        Store::put(&store.objects, &name, checksum(&name, &[]).to_vec().into(), true)
            .await
            .unwrap();
        read_failures(&archive, 0..1).await
    };
    let failures = tokio::join!(read_failures(&archive, 0..1), later);
    assert_eq!(failures, (vec![ArchiveError::Missing], Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_cannot_write_once_gets_no_origin_and_stays_failing() {
    for (condition, why) in [(Condition::Ignored, "replaces"), (Condition::Refused, "501")] {
        let (store, archive) = Remote { condition, ..Remote::default() }.archive();
        let refusal = archive.begin(0).await.unwrap_err().to_string();
        assert!(refusal.contains("If-None-Match") && refusal.contains(why), "{refusal}");
        sleep(10 * SLOT).await;
        assert_eq!(archive.probe().await, Ok(()));
        assert!(archive.is_failing() && archive.keep_origin(7).await.is_err());
        assert_eq!(store.count("put", "origin"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_down_is_not_refused_and_its_own_words_are_passed_on() {
    let (store, archive) = Remote::default().archive();
    *store.broken.lock() = Some("");
    assert_eq!(archive.begin(0).await.unwrap_err().to_string(), "403 AccessDenied");
    assert_eq!(archive.refusal(), None);
    *store.broken.lock() = None;
    assert!(archive.begin(0).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn one_object_that_cannot_be_read_does_not_make_a_store_count_as_down() {
    let (store, archive) = Remote::default().archive();
    *store.broken.lock() = Some("blobs/");
    assert_eq!(archive.read("blobs/0/0").await, Err(ArchiveError::Unreachable));
    assert!(archive.is_failing() && !archive.is_down() && !archive.has_failed_lately());
    *store.broken.lock() = Some("");
    assert!(archive.probe().await.is_err() && archive.is_down());
}

#[tokio::test(start_paused = true)]
async fn writes_that_fail_for_some_names_show_without_a_break_until_they_have_stopped() {
    let (store, archive) = Remote::default().archive();
    *store.broken.lock() = Some("kept/");
    for _ in 0..5 {
        assert!(archive.put_receipt(0, Receipt::All).await.is_err());
        assert_eq!(archive.probe().await, Ok(()));
        sleep(SLOT).await;
        assert!(archive.has_failed_lately());
    }
    sleep(SLOT).await;
    assert!(!archive.has_failed_lately());
}

#[tokio::test(start_paused = true)]
async fn no_name_is_written_twice_to_keep_an_object_or_to_probe_a_remote_store() {
    let (store, archive) = Remote::default().archive();
    archive.begin(3).await.unwrap();
    archive.keep_origin(3).await.unwrap();
    assert_eq!(join_all([(); 20].map(|()| archive.probe())).await, [Ok(()); 20]);
    let mut written = store.requests.lock().clone();
    written.retain(|(kind, name)| *kind == "put" && !name.ends_with("/once"));
    assert_eq!(BTreeSet::from_iter(&written).len(), written.len(), "{written:?}");
}

proptest! {
    #[test]
    fn a_number_lies_in_a_block_of_a_run_just_if_it_is_in_that_run(ends: [u32; 3], shift in 0..32) {
        let [first, end, any] = ends.map(|it| u64::from(it >> shift));
        let blocks = Vec::from_iter(blocks_of(first..end));
        prop_assert!(blocks.len() <= 240);
        for slot in [any, first, end, first.saturating_sub(1), end.saturating_sub(1)] {
            let is_noted = blocks_around(slot).any(|it| blocks.contains(&it));
            prop_assert_eq!(is_noted, (first..end).contains(&slot));
        }
    }
}

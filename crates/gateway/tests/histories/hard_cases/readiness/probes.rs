//! Probes find what makes puts fail although no request does.

use super::*;

/// A store behind a link with a delay for each request, and an uplink that all writes share.
struct Distant {
    shelf: Arc<Shelf>,
    delay: Mutex<Duration>,
    /// What a write takes besides.
    write_delay: Mutex<Duration>,
    /// What a read takes besides.
    read_delay: Mutex<Duration>,
    time_per_kb: Mutex<Duration>,
    uplink: tokio::sync::Mutex<()>,
}

#[async_trait]
impl Store for Distant {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let delay = *self.delay.lock().unwrap() + *self.read_delay.lock().unwrap();
        sleep(delay).await;
        self.shelf.get(name).await
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        for _ in 0..content.len() / 1000 {
            let _link = self.uplink.lock().await;
            let time = *self.time_per_kb.lock().unwrap();
            sleep(time).await;
        }
        let delay = *self.delay.lock().unwrap() + *self.write_delay.lock().unwrap();
        sleep(delay).await;
        self.shelf.put(name, content, may_replace).await
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        self.shelf.list(folder)
    }
}

/// A gateway that runs its probes, on a store that is quick so far.
async fn start_distant(world: &World) -> (Running, Arc<Distant>) {
    let (chain, (delay, write_delay, read_delay, time_per_kb, uplink)) =
        (world.chain.clone(), Default::default());
    let store = Arc::new(Distant {
        shelf: Shelf::new(),
        delay,
        write_delay,
        read_delay,
        time_per_kb,
        uplink,
    });
    let (archive, mut state) = (Archive::new(store.clone(), NETWORK), NodeState::default());
    let ledger = Ledger::new(archive, state.clone(), chain.clone(), VOLUME_SLOTS);
    let (timed, patience) = (chain.clone(), USUAL.patience);
    let clock = Arc::new(move || timed.now());
    let gateway = Arc::new(Gateway::new(NETWORK, ledger, chain.clone(), clock, false, patience));
    let mut running = Running { gateway: gateway.clone(), tasks: JoinSet::new() };
    running.tasks.spawn(gateway.keeper.clone().run());
    running.tasks.spawn(gateway.clone().run_puts());
    running.tasks.spawn(gateway.clone().probe());
    running.tasks.spawn(async move {
        state.input(chain.now(), &Input::Joined(Vec::new()));
        let (mut announced, mut decided) = (0, 0);
        loop {
            let info = chain.truth().slots.get(announced).cloned();
            if let Some(info) = info {
                state.input(chain.now(), &Input::Slot(info));
                announced += 1;
            }
            let decision = chain.truth().decisions.get(decided).cloned();
            if let Some((decision, _)) = decision {
                tell(&gateway, &decision).await;
                decided += 1;
            }
            sleep(SECOND / 4).await;
        }
    });
    sleep(3 * SLOT).await;
    (running, store)
}

/// Looks at the gateway in each second of the next ten minutes.
async fn assert_stays(running: &Running, is_ready: bool) {
    for second in 0..600 {
        let trouble = (running.gateway.hindrance(), running.gateway.keeper.status().is_failing);
        assert_eq!(trouble == (None, false), is_ready, "after {second} s: {trouble:?}");
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_requests_make_a_gateway_unready() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    for (delay_s, is_ready) in [(2, true), (7, false), (0, true)] {
        *store.delay.lock().unwrap() = delay_s * SECOND;
        sleep(10 * SLOT).await;
        assert_stays(&running, is_ready).await;
        let payload = Payload::new(delay_s.to_string().into());
        assert_eq!(running.gateway.put(&client(0), &payload).await.is_ok(), is_ready);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_reads_make_a_gateway_unready() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    *store.write_delay.lock().unwrap() = 2 * SECOND;
    for (delay_s, is_ready) in [(2, true), (8, false), (0, true)] {
        *store.read_delay.lock().unwrap() = delay_s * SECOND;
        sleep(10 * SLOT).await;
        assert_stays(&running, is_ready).await;
        let payload = Payload::new(delay_s.to_string().into());
        assert_eq!(running.gateway.put(&client(0), &payload).await.is_ok(), is_ready);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug health-6: BROKEN: it is ready, and its uplink is still too narrow"]
async fn a_narrow_uplink_is_not_forgotten() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    *store.time_per_kb.lock().unwrap() = SECOND / 4;
    let pace = crate::store_pace::StorePace::default();
    pace.note_taken_on(20_000, USUAL.patience);
    pace.note_late();
    let story = async {
        sleep(3 * SLOT).await;
        assert!(pace.is_too_slow(), "set-up");
        sleep(RETENTION).await;
        assert!(pace.is_too_slow(), "BROKEN: it is ready, and its uplink is still too narrow");
    };
    tokio::select! {
        () = story => {}
        () = pace.watch(&running.gateway.ledger.archive, 3 * SECOND) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_narrow_uplink_makes_a_gateway_unready() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    let payload = Payload::new(vec![1; 20_000].into());
    // Every write is within its own allowance, so only the probe's measure can show the fault.
    *store.time_per_kb.lock().unwrap() = SECOND / 4;
    let pace = crate::store_pace::StorePace::default();
    let archive = &running.gateway.ledger.archive;
    let story = async {
        pace.note_taken_on(payload.bytes.len(), USUAL.patience);
        sleep(USUAL.patience).await;
        assert!(!pace.is_too_slow(), "no put has failed");
        pace.note_late();
        sleep(3 * SLOT).await;
        assert!(pace.is_too_slow());
        *store.time_per_kb.lock().unwrap() = Duration::ZERO;
        sleep(3 * SLOT).await;
        assert!(!pace.is_too_slow());
    };
    tokio::select! {
        () = story => {}
        () = pace.watch(archive, 3 * SECOND) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_put_on_a_sound_store_leaves_a_gateway_ready() {
    let world = World::new().await;
    let (running, _) = start_distant(&world).await;
    world.chain.truth().refuses_all = true;
    let outcome = running.gateway.put(&client(0), &batch()).await;
    assert!(matches!(outcome, Err(PutRefusal::Late)), "set-up");
    assert_stays(&running, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_nearly_full_store_shows_before_any_put() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    for room in [Some(16 << 10), None] {
        *store.shelf.room.lock().unwrap() = room;
        sleep(26 * SLOT).await;
        assert_stays(&running, room.is_none()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_steadily_too_late_makes_a_gateway_unready() {
    let prompt: &[Reporter] = vec![Reporter::default()].leak();
    for (slots, reporters, is_ready) in
        [(2, Some(prompt), true), (20, None, true), (20, Some(prompt), false)]
    {
        let (world, decisions_late) = (World::new().await, slots * SLOT);
        let mut running = world.start(&Shelf::new(), Setup { decisions_late, reporters, ..USUAL });
        running.tasks.spawn(running.gateway.clone().probe());
        sleep(50 * SLOT).await;
        assert_stays(&running, is_ready).await;
    }
}

#[tokio::test(start_paused = true)]
async fn quick_reads_leave_time_for_slow_writes() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    *store.write_delay.lock().unwrap() = Duration::from_millis(4200);
    assert_stays(&running, true).await;
    assert!(running.gateway.put(&client(0), &Payload::new("batch".into())).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_upload_asks_nothing_of_the_store() {
    let world = World::new().await;
    let (running, store) = start_distant(&world).await;
    // The store has time for a short put, and not for the length that is only announced.
    *store.time_per_kb.lock().unwrap() = 3 * SECOND;
    running.gateway.would_take(&client(0), 20_000).unwrap();
    running.gateway.admission.store_pace.note_late();
    for _ in 0..60 {
        assert_eq!(running.gateway.hindrance(), None);
        assert!(!running.gateway.keeper.status().is_failing);
        sleep(SECOND).await;
    }
}

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::{Counters, Job, Screen, Seeding, Work};
use larkspur_wire::{
    Channel, Identity, Keys, Message, Purpose, SecretKey, Validator, ValidatorSet,
};

use super::*;

/// Echoes datagrams, and tells of everything else that happens to it.
struct Echo {
    outputs: VecDeque<Output>,
    alarm: Option<Time>,
    counters: Counters,
    told: mpsc::Sender<&'static str>,
}

impl Machine for Echo {
    fn handle(&mut self, _: Time, input: Input) {
        let news = match input {
            Input::Datagram { from, bytes, .. } => {
                self.outputs.push_back(Output::Send { to: from, bytes, purpose: Purpose::Read });
                "datagram"
            }
            Input::Computed(result) => result.take().unwrap(),
            Input::Overrun => "overrun",
            _ => "other",
        };
        _ = self.told.send(news);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if self.alarm.take_if(|at| *at <= now).is_some() {
            _ = self.told.send("alarm");
        }
        self.outputs.pop_front()
    }

    fn wake_at(&self) -> Option<Time> {
        self.alarm
    }

    fn take_work(&mut self) -> Work {
        Work::default()
    }

    fn counters(&self) -> &Counters {
        &self.counters
    }
}

/// Starts an echo, once `before` has had its way with it and with its address.
fn start(
    listen: &str,
    before: impl FnOnce(&mut Echo, SocketAddr),
) -> (Handle<Echo>, mpsc::Receiver<&'static str>) {
    let (told, news) = mpsc::channel();
    let mut echo = Echo { outputs: [].into(), alarm: None, counters: Counters::default(), told };
    let mut udp = Udp::bind(listen.parse().unwrap()).unwrap();
    before(&mut echo, udp.address().unwrap());
    let runtime = Runtime::new().unwrap();
    let handle = runtime.handle();
    let run = move || runtime.run(&mut echo, &mut udp, &mut ()).unwrap();
    crate::tasks::spawn_thread("echo", run).unwrap();
    (handle, news)
}

fn client() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

#[test]
fn datagrams_come_back_in_order_across_batches() {
    let client = client();
    let (handle, _news) = start("127.0.0.1:0", |_, echo| {
        (0..50).for_each(|number| _ = client.send_to(&[number; 100], echo).unwrap());
    });
    for number in 0..50 {
        let mut reply = [0; 200];
        let length = client.recv(&mut reply).unwrap();
        assert_eq!(reply[..length], [number; 100]);
    }
    handle.stop();
}

#[test]
fn runs_arrive_as_the_datagrams_that_were_sent() {
    let (clients, mut socket) =
        ([client(), client()], Socket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    socket.local_addresses().set(std::net::SocketAddr::from(([127, 0, 0, 2], 0)).into());
    // Longer than a packet holds, broken by a length and by an address, and of empty datagrams.
    let runs = [(0, 1472, 50), (0, 700, 2), (1, 700, 3), (0, 700, 1), (1, 0, 2)];
    let datagrams = runs.into_iter().flat_map(|(to, len, count)| vec![(to, len); count]).zip(0..);
    for ((to, len), number) in datagrams.clone() {
        socket.send(clients[to].local_addr().unwrap(), vec![number; len].into());
    }
    socket.flush();
    for ((to, len), number) in datagrams {
        let mut buffer = [0; 2000];
        let (length, from) = clients[to].recv_from(&mut buffer).unwrap();
        assert_eq!((&buffer[..length], from.ip()), (&*vec![number; len], [127, 0, 0, 2].into()));
    }
}

#[test]
fn a_run_that_cannot_be_one_packet_goes_as_single_datagrams() {
    let (client, mut socket) = (client(), Socket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    (0..2).for_each(|_| socket.send(client.local_addr().unwrap(), vec![0; 40_000].into()));
    socket.flush();
    assert_eq!([(); 2].map(|()| client.recv(&mut [0; 50_000]).unwrap()), [40_000; 2]);
}

#[test]
fn sending_threads_seal_every_datagram_once_and_send_it_from_the_listening_port() {
    let udp = Udp::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (client, mut udp) = (client(), udp.with_senders(3, 1_000_000_000).unwrap());
    let (sender, recipient) = (Validator(1), Validator(2));
    let channel = Channel { secret: [1; 32], chain: [2; 32], sender, recipient };
    let datagram = |slot| channel.prepare(0, 0, &Message::Done { slot });
    (0..150).for_each(|slot| udp.seal_and_send(client.local_addr().unwrap(), datagram(slot)));
    udp.flush();
    let mut awaited: Vec<_> = (0..150).map(|slot| datagram(slot).seal()).collect();
    while !awaited.is_empty() {
        let mut buffer = [0; 100];
        let (length, from) = client.recv_from(&mut buffer).unwrap();
        assert_eq!(from, udp.address().unwrap());
        awaited.swap_remove(awaited.iter().position(|it| *it == buffer[..length]).unwrap());
    }
}

#[test]
fn behind_a_screen_the_loop_gets_one_done_from_each_validator_and_nothing_else() {
    let keys = [0, 1, 2, 3].map(|seed| Arc::new(SecretKey::from_seed(&[seed; 32])));
    let (builder, chain, client) = (Validator(0), [2; 32], client());
    let member = |it: u32| Identity { validator: Validator(it), key: keys[it as usize].public() };
    let validators = Arc::new(ValidatorSet::new(0, [1, 2].map(member)).unwrap());
    let seeding = Seeding { first: 7, last: 7, has_next: false };
    let screen = Screen::new((chain, [validators]), (seeding, 7), (builder, keys[0].clone()));
    let said = |sender, key: usize, nonce, message| {
        let secret = keys[key].shared(&keys[0].public()).unwrap();
        Channel { secret, chain, sender: Validator(sender), recipient: builder }
            .encode(7, nonce, &message)
    };
    let (handle, _news) = start("127.0.0.1:0", |_, echo| client.connect(echo).unwrap());
    let set = |screen| {
        handle.ask(|echo, _| echo.outputs.push_back(Output::Screen(screen))).unwrap();
        while !handle.ask(|echo, _| echo.outputs.is_empty()).unwrap() {}
    };
    let echoed = || {
        let mut buffer = [0; 100];
        client.recv(&mut buffer).map(|length| buffer[..length].to_vec()).unwrap()
    };

    set(Some(screen.into()));
    let done = |slot| Message::Done { slot };
    let [first, second] = [said(1, 1, 0, done(7)), said(2, 2, 0, done(7))];
    let refused = [
        Bytes::from_static(b"junk"),
        said(1, 1, 1, done(7)),
        said(2, 1, 0, done(7)),
        said(2, 2, 0, done(6)),
        said(2, 2, 0, Message::Greet { slot: 7 }),
        said(3, 3, 0, done(7)),
    ];
    for bytes in [&first].into_iter().chain(&refused).chain([&second]) {
        client.send(bytes).unwrap();
    }
    assert_eq!([echoed(), echoed()], [first, second]);

    // The thread may take the socket's next batch with it as it ends.
    set(None);
    (0..100).for_each(|_| _ = client.send(b"junk").unwrap());
    assert_eq!(echoed(), b"junk");
    handle.stop();
}

#[test]
fn a_refused_datagram_does_not_hold_up_the_rest() {
    let client = client();
    let (handle, _news) = start("127.0.0.1:0", |echo, _| {
        for to in ["[::1]:9".parse().unwrap(), client.local_addr().unwrap()] {
            let bytes = Bytes::from_static(b"hello");
            echo.outputs.push_back(Output::Send { to, bytes, purpose: Purpose::Read });
        }
    });
    assert_eq!(client.recv(&mut [0; 16]).unwrap(), 5);
    handle.stop();
}

/// A real socket with a clock that stands still. However slow the machine is, a turn then ends only
/// because the socket is empty.
struct Timeless(Udp);

impl Transport for Timeless {
    fn now(&self) -> Time {
        Time(1)
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        self.0.receive()
    }

    fn send(&mut self, _: SocketAddr, _: Bytes) {}

    fn flush(&mut self) {}

    fn wait(&mut self, _: &Waker, _: Option<Time>) -> io::Result<()> {
        panic!("the loop slept while a timer was due");
    }
}

#[test]
fn after_a_stall_the_loss_and_the_backlog_come_before_any_timer() {
    cov_mark::check!(socket_has_overflowed);
    let ((told, news), alarm) = (mpsc::channel(), Some(Time(0)));
    let mut echo = Echo { outputs: [].into(), alarm, counters: Counters::default(), told };
    let mut socket = Timeless(Udp::bind("127.0.0.1:0".parse().unwrap()).unwrap());
    let (client, address) = (client(), socket.0.address().unwrap());
    (0..20_000).for_each(|_| _ = client.send_to(&[0; 1400], address).unwrap());

    let has_rung = |echo: &Echo| echo.alarm.is_none();
    Runtime::new().unwrap().run_until(&mut echo, &mut socket, &mut (), has_rung).unwrap();
    let news: Vec<_> = news.try_iter().collect();
    assert!(news.contains(&"overrun") && news.contains(&"datagram"));
    assert_eq!(news.last(), Some(&"alarm"));
    assert!(socket.receive().unwrap().is_none(), "something was left behind the timer");
}

#[test]
fn timers_jobs_and_calls_all_wake_the_loop() {
    let (handle, news) = start("127.0.0.1:0", |_, _| {});
    handle.call(|echo, now| echo.alarm = Some(now + Duration::from_millis(2))).unwrap();
    assert_eq!(news.recv(), Ok("alarm"));
    let job = Job::new(Work::default(), || "computed");
    handle.call(|echo, _| echo.outputs.push_back(Output::Compute(job))).unwrap();
    assert_eq!(news.recv(), Ok("computed"));
    assert_eq!(handle.ask(|echo, _| echo.alarm), Ok(None));
    handle.stop();
    assert_eq!(handle.ask(|_, _| ()), Err(Stopped));
}

#[test]
fn a_free_worker_takes_the_earliest_slots_job() {
    let (handle, news) = start("127.0.0.1:0", |_, _| {});
    let (begun, (release, held)) = (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
    let compute = |job| {
        handle.ask(|echo, _| echo.outputs.push_back(Output::Compute(job))).unwrap();
        while !handle.ask(|echo, _| echo.outputs.is_empty()).unwrap() {}
    };
    for _ in 0..rayon::current_num_threads() {
        let (begin, held) = (begun.0.clone(), held.clone());
        compute(Job::new(Work::default(), move || {
            begin.send(()).unwrap();
            _ = held.recv();
            "held"
        }));
        begun.1.recv().unwrap();
    }
    for (slot, name) in [(u64::MAX, "archive"), (8, "later"), (7, "first"), (7, "second")] {
        compute(Job::new(Work::default(), move || name).for_slot(slot));
    }
    release.send(()).unwrap();
    let order = Vec::from_iter(news.iter().take(5));
    assert_eq!(order, ["held", "first", "second", "later", "archive"]);
}

/// A socket that is never empty, and a clock that moves on by 10 µs with each datagram read.
#[derive(Default)]
struct Torrent {
    now: Time,
    sent_at: Vec<Time>,
}

impl Transport for Torrent {
    fn now(&self) -> Time {
        self.now
    }

    fn receive(&mut self) -> io::Result<Option<Input>> {
        self.now = self.now + Duration::from_micros(10);
        Ok(Some(Input::datagram(([127, 0, 0, 1], 9).into(), Bytes::new())))
    }

    fn send(&mut self, _: SocketAddr, _: Bytes) {}

    fn flush(&mut self) {
        self.sent_at.push(self.now);
    }

    fn wait(&mut self, _: &Waker, _: Option<Time>) -> io::Result<()> {
        panic!("the loop slept while datagrams were waiting");
    }
}

#[test]
fn a_flood_that_outruns_the_loop_does_not_hold_up_its_sending() {
    let (told, _news) = mpsc::channel();
    let alarm = Some(Time(0) + 10 * RECEIVE_TIME_MAX);
    let mut echo = Echo { outputs: [].into(), alarm, counters: Counters::default(), told };
    let mut torrent = Torrent::default();
    let has_rung = |echo: &Echo| echo.alarm.is_none();
    Runtime::new().unwrap().run_until(&mut echo, &mut torrent, &mut (), has_rung).unwrap();
    assert!(torrent.sent_at.into_iter().eq((1..=10).map(|turn| Time(0) + turn * RECEIVE_TIME_MAX)));
}

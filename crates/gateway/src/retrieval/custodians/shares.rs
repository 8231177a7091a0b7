//! How a gateway's link to the custodians is shared among the reads that are running.
//!
//! Each read for a put has one share. The gets of one key have one between them, and so has all
//! background work. So a key gains nothing on another by having many gets.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::ReadClass;

/// A link, and how many reads of each class are using it.
pub(super) struct Link {
    bits_per_s: u64,
    running: Mutex<HashMap<ReadClass, u64>>,
}

/// One read's use of a link, which ends when this is dropped.
pub(super) struct Share(Arc<Link>, ReadClass);

impl Link {
    pub fn new(bits_per_s: u64) -> Arc<Self> {
        Arc::new(Self { bits_per_s, running: Mutex::default() })
    }

    pub fn join(self: Arc<Self>, class: ReadClass) -> Share {
        *self.running.lock().entry(class).or_default() += 1;
        Share(self, class)
    }
}

impl Share {
    /// The rate that this read may have now.
    pub fn bits_per_s(&self) -> u64 {
        let (Self(link, class), running) = (self, self.0.running.lock());
        let shares = |class: &ReadClass| if *class == ReadClass::Put { running[class] } else { 1 };
        link.bits_per_s * shares(class) / running.keys().map(shares).sum::<u64>() / running[class]
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut running = self.0.running.lock();
        running.entry(self.1).and_modify(|reads| *reads -= 1);
        running.retain(|_, reads| *reads > 0);
    }
}

#[cfg(test)]
mod tests {
    use larkspur_http::Party;

    use super::*;

    #[test]
    fn many_gets_gain_a_key_nothing_on_another_or_on_a_put() {
        let link = Link::new(1200);
        let get = |key| link.clone().join(ReadClass::Get(Party::Client(key)));
        let (busy, quiet) = (Vec::from_iter((0..30).map(|read| get(read % 5))), get(9));
        assert_eq!([&quiet, &busy[0]].map(Share::bits_per_s), [200, 33]);
        let puts = [(); 4].map(|()| link.clone().join(ReadClass::Put));
        assert_eq!([&quiet, &puts[0]].map(Share::bits_per_s), [120, 120]);
        drop((busy, puts));
        assert_eq!(quiet.bits_per_s(), 1200);
    }
}

//! Tokio's watch channel. That wakes its receivers in a random order, which cannot be seeded, so the
//! unit tests have one that wakes them in the order in which they began to wait.

#[cfg(not(feature = "testing"))]
pub use tokio::sync::watch::{Receiver, Sender};

#[cfg(feature = "testing")]
pub use self::in_order::{Receiver, Sender};

#[cfg(feature = "testing")]
#[allow(missing_docs, reason = "each item is as its namesake in Tokio")]
mod in_order {
    use std::sync::Arc;

    use tokio::sync::watch::Ref;
    use tokio::sync::watch::error::RecvError;
    use tokio::sync::{Notify, watch};

    #[derive(Debug)]
    pub struct Sender<T>(watch::Sender<T>, Bell);

    #[derive(Debug)]
    pub struct Receiver<T>(watch::Receiver<T>, Arc<Notify>);

    /// It also rings when a sender has gone, which may have been the last.
    #[derive(Clone, Debug, Default)]
    struct Bell(Arc<Notify>);

    impl Drop for Bell {
        fn drop(&mut self) {
            self.0.notify_waiters();
        }
    }

    impl<T> Clone for Sender<T> {
        fn clone(&self) -> Self {
            Self(self.0.clone(), self.1.clone())
        }
    }

    impl<T> Sender<T> {
        pub fn new(value: T) -> Self {
            Self(watch::Sender::new(value), Bell::default())
        }

        pub fn borrow(&self) -> Ref<'_, T> {
            self.0.borrow()
        }

        pub fn subscribe(&self) -> Receiver<T> {
            Receiver(self.0.subscribe(), self.1.0.clone())
        }

        pub fn send_modify(&self, change: impl FnOnce(&mut T)) {
            self.0.send_modify(change);
            self.1.0.notify_waiters();
        }

        pub fn send_if_modified(&self, change: impl FnOnce(&mut T) -> bool) -> bool {
            let is_modified = self.0.send_if_modified(change);
            if is_modified {
                self.1.0.notify_waiters();
            }
            is_modified
        }
    }

    impl<T> Receiver<T> {
        pub fn borrow(&self) -> Ref<'_, T> {
            self.0.borrow()
        }

        pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
            self.0.borrow_and_update()
        }

        pub async fn changed(&mut self) -> Result<(), RecvError> {
            loop {
                let rung = self.1.notified();
                if self.0.has_changed().unwrap_or(true) {
                    return self.0.changed().await;
                }
                rung.await;
            }
        }
    }
}

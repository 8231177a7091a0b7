//! What is known of a durable put besides its bytes. It is all in the name of their file.

use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;

use crate::admission::ClientId;

/// The notebook's folder with the payloads.
pub(crate) const PAYLOADS: &str = "puts";
/// The folder with an empty file for each further client that has put one of those.
pub(crate) const SHARES: &str = "shares";
/// The least number of a new ticket. Older versions counted from one.
pub(crate) const SERIAL_MIN: u64 = 1 << 40;

/// A payload's place in one client's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    /// It rises from one ticket to the next. It is at least the time of the put in microseconds, so a
    /// restored folder does not lead to the same number again.
    pub serial: u64,
    pub client: ClientId,
    pub id: PutId,
    /// An outcome or a copy in an earlier slot than this is of an earlier put of the same bytes. The
    /// files of older versions have none, and name their clients in another way.
    pub first_slot: Option<u64>,
}

impl Ticket {
    /// When its put came, unless an older version has queued it.
    pub fn time(&self) -> Option<Time> {
        (self.serial >= SERIAL_MIN).then_some(Time(self.serial))
    }

    pub fn file(&self, folder: &str) -> String {
        let first_slot = self
            .first_slot
            .filter(|slot| *slot > 0)
            .map(|slot| format!("+{slot}"))
            .unwrap_or_default();
        format!("{folder}/{}+{:032x}+{}{first_slot}", self.id, self.client.0, self.serial)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.splitn(4, '+');
        let id = PutId::parse(parts.next()?)?;
        let client = ClientId(u128::from_str_radix(parts.next()?, 16).ok()?);
        let serial = parts.next()?.parse().ok()?;
        let named = parts.next().map(str::parse).transpose().ok()?;
        Some(Self { serial, client, id, first_slot: named.or((serial >= SERIAL_MIN).then_some(0)) })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_rollup::bundle::Digest;

    use super::*;

    #[test]
    fn a_first_put_has_a_name_that_the_last_release_reads() {
        for (serial, first_slot, parts) in
            [(1, None, 3), (SERIAL_MIN, Some(0), 3), (SERIAL_MIN, Some(7), 4)]
        {
            let ticket =
                Ticket { serial, client: ClientId(1), id: Digest([2; 32]).into(), first_slot };
            let name = &ticket.file("")[1..];
            assert_eq!((Ticket::parse(name), name.split('+').count()), (Some(ticket), parts));
        }
    }
}

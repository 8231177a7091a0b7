//! Puts. What was asked is logged, and how it ended follows from the ledger. `journal/a-log-of-puts.md` has the design.
//!
//! Each module uses only those above it. Those up to `jobs` know nothing of the [`Gateway`](crate::Gateway).
//!
//! | Module | What it does |
//! |---|---|
//! | `record` | the records, and their text |
//! | `book` | what any set of records comes to |
//! | `log` | commits records in groups, to the archive and to `data_dir` |
//! | `spool` | keeps the payloads of durable puts |
//! | `planner` | says what to do next for each payload, without I/O |
//! | `jobs` | what this run has found out about each |
//! | `charges` | charges quotas, and gives back what was not published |
//! | `offers`, `copies` | take one step: an offer, a search or a confirmation |
//! | `driver` | runs the planner, and begins its steps |
//! | `status` | says where a durable put stands |
//! | `ordinary`, `durable` | take on the two kinds of put |
//! | `migration` | takes in what earlier versions stored |
//! | `upkeep` | starts all that, and looks after the spools |

pub(crate) mod book;
mod charges;
mod copies;
mod driver;
mod durable;
pub(crate) mod jobs;
pub(crate) mod log;
mod migration;
mod offers;
mod ordinary;
mod planner;
pub(crate) mod record;
pub(crate) mod spool;
pub(crate) mod status;
mod upkeep;

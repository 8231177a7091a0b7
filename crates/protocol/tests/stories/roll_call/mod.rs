//! The roll call, as one node goes through it among scripted peers. `stage` has the script.

mod deadline;
mod honest_slots;
mod misled;
mod outsiders;
mod samples;
mod stage;
mod upset_link;
mod witnesses;

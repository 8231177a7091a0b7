//! The verdict log and an hour of custody.

//! What a seat tells its operator.

use super::{Pace, SEATS};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its own place.
    pub seat: usize,
    pub role: Role,
    pub term: u64,
    /// Whether it has caught up since its start. Until all have, no other disk may go back.
    pub is_current: bool,
    pub outlook: Outlook,
    /// For a leader, how many of its entries each seat has yet to acknowledge.
    pub lags: Option<[u64; SEATS]>,
    /// For a leader, which seats answer, have caught up, can save and are not stopping.
    pub fit: [bool; SEATS],
    /// Those that it [misses](super::Seat::misses).
    pub missed: Vec<usize>,
    /// The seats that answer with another group's id, or from a history of the group that is not this seat's.
    pub foreign: Vec<usize>,
    /// Whether its own disk lacks the body of a stored message.
    pub lacks_bodies: bool,
    /// Why its file cannot be written.
    pub failure: Option<String>,
}

/// Whether a seat that has no leader can expect one, and how soon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// Whether it takes part in elections yet.
    pub has_joined: bool,
    /// No election can give it a leader: it cannot save, or nobody has answered since it stood.
    pub is_stranded: bool,
    pub pace: Pace,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// The other seats do not have its log yet.
    Founding,
    /// It takes no part until these seats have reported, and are not empty if it is.
    Waiting(Vec<usize>),
    /// Of this seat, if it knows one.
    Follower(Option<usize>),
    Leader,
}

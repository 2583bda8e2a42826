//! What a seat tells its operator.

use super::SEATS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its own place.
    pub seat: usize,
    pub role: Role,
    pub term: u64,
    /// Whether it has caught up since its start. Until all have, no other disk may go back.
    pub is_current: bool,
    /// As in [`Seat::is_stranded`](super::Seat::is_stranded).
    pub is_stranded: bool,
    /// For a leader, how many of its entries each seat has yet to acknowledge.
    pub lags: Option<[u64; SEATS]>,
    /// For a leader, which seats answer, have caught up, can save and are not stopping.
    pub fit: [bool; SEATS],
    /// Those that it [misses](super::Seat::misses).
    pub missed: Vec<usize>,
    /// The seats that answer with another group's id.
    pub foreign: Vec<usize>,
    /// Why its file cannot be written.
    pub failure: Option<String>,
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

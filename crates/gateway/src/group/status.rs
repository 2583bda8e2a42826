//! What a seat tells its operator.

use super::SEATS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: u64,
    /// Whether it has caught up since its start. Until all have, no other disk may go back.
    pub is_current: bool,
    /// For a leader, how many of its entries each seat has yet to acknowledge.
    pub lags: Option<[u64; SEATS]>,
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

//! Why a record was not saved.

use tessa_wire::IsdAs;

/// Why nothing of a put was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// A registrant would have too many records.
    #[error("{registrant} may have at most {limit} such records here")]
    Quota {
        /// Whose quota.
        registrant: IsdAs,
        /// The quota.
        limit: usize,
    },
    /// A registrant's withdrawals would be too large.
    #[error("{registrant} may have at most {limit} bytes of withdrawals here")]
    Bytes {
        /// Whose quota.
        registrant: IsdAs,
        /// The quota.
        limit: usize,
    },
    /// Too many logs have a mark.
    #[error("the marks of {0} other logs are kept here, which is the limit")]
    Marks(usize),
    /// Too much is waiting for disks or siblings.
    #[error("too many records are waiting to be saved")]
    Busy,
}

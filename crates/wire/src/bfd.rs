//! The BFD control packet (RFC 5880, section 4.1), without authentication.

use crate::{Malformed, array};

/// A session's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Held down by its operator.
    AdminDown = 0,
    /// Hears nothing.
    Down = 1,
    /// Hears the other end, which does not yet hear it.
    Init = 2,
    /// Both ends hear each other.
    Up = 3,
}

/// One keepalive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Control {
    /// Why the sender last left the up state.
    pub diagnostic: u8,
    /// The sender's state.
    pub state: State,
    /// Asks for a packet with `is_final` at once.
    pub poll: bool,
    /// Answers a poll.
    pub is_final: bool,
    /// How many of the sender's intervals may pass in silence.
    pub detect_mult: u8,
    /// The sender's name for the session.
    pub my_discriminator: u32,
    /// The receiver's name for it, or 0.
    pub your_discriminator: u32,
    /// How often the sender would like to send.
    pub desired_min_tx_us: u32,
    /// How often the sender can bear to receive.
    pub required_min_rx_us: u32,
}

const VERSION: u8 = 1;
const POLL: u8 = 0x20;
const FINAL: u8 = 0x10;
/// Authentication, demand mode and multipoint.
const UNSUPPORTED: u8 = 0x07;

impl Control {
    /// Bytes on the wire.
    pub const LEN: usize = 24;

    /// Reads a packet and applies the checks of section 6.8.6 that need no session.
    pub fn parse(bytes: &[u8]) -> Result<Control, Malformed> {
        let [first, flags, detect_mult, len] = array(bytes, 0)?;
        let word = |at| array(bytes, at).map(u32::from_be_bytes);
        if first >> 5 != VERSION {
            return Err(Malformed::Version);
        }
        if !(Self::LEN..=bytes.len()).contains(&usize::from(len)) {
            return Err(Malformed::Length);
        }
        let control = Control {
            diagnostic: first & 31,
            state: [State::AdminDown, State::Down, State::Init, State::Up][usize::from(flags >> 6)],
            poll: flags & POLL != 0,
            is_final: flags & FINAL != 0,
            detect_mult,
            my_discriminator: word(4)?,
            your_discriminator: word(8)?,
            desired_min_tx_us: word(12)?,
            required_min_rx_us: word(16)?,
        };
        let needs_ours = matches!(control.state, State::Init | State::Up);
        let sound = flags & UNSUPPORTED == 0
            && detect_mult != 0
            && control.my_discriminator != 0
            && (control.your_discriminator != 0 || !needs_ours);
        if sound { Ok(control) } else { Err(Malformed::Field) }
    }

    /// Appends the wire form.
    pub fn write(&self, out: &mut Vec<u8>) {
        let flags = (self.state as u8) << 6
            | if self.poll { POLL } else { 0 }
            | if self.is_final { FINAL } else { 0 };
        out.extend([VERSION << 5 | self.diagnostic & 31, flags, self.detect_mult, Self::LEN as u8]);
        let echo_interval = 0;
        let words = [
            self.my_discriminator,
            self.your_discriminator,
            self.desired_min_tx_us,
            self.required_min_rx_us,
            echo_interval,
        ];
        out.extend(words.iter().flat_map(|word| word.to_be_bytes()));
    }
}

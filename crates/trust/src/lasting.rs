//! The good signatures on what lasts: TRCs, CAs' certificates, rosters and decisions.
//!
//! A process meets these again at each reload, and a replica at each start. Only the arithmetic is
//! spared. Whether a key counts, and for what, is judged anew each time.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The SHA-256 of a key, a digest, and that key's signature of it.
pub(crate) type Fingerprint = [u8; 32];

/// When so many are remembered, all are forgotten. That only costs a second check.
const MAX_REMEMBERED: usize = 4_096;

struct Memory {
    good: BTreeSet<Fingerprint>,
    checked: u64,
}

static MEMORY: Mutex<Memory> = Mutex::new(Memory { good: BTreeSet::new(), checked: 0 });

fn memory() -> MutexGuard<'static, Memory> {
    MEMORY.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether the signature is good. It runs `check` unless this process has found that before.
pub(crate) fn is_good(fingerprint: Fingerprint, check: impl FnOnce() -> bool) -> bool {
    if memory().good.contains(&fingerprint) {
        return true;
    }
    let is_good = check();
    let mut memory = memory();
    memory.checked += 1;
    if is_good {
        if memory.good.len() >= MAX_REMEMBERED {
            memory.good.clear();
        }
        memory.good.insert(fingerprint);
    }
    is_good
}

/// How many such signatures this process has had to check.
pub fn checked() -> u64 {
    memory().checked
}

/// What it remembers, for [`recall`].
pub fn remembered() -> Vec<u8> {
    memory().good.iter().flatten().copied().collect()
}

/// Takes the word of an earlier run for these. Nobody else must have been able to write them.
pub fn recall(remembered: &[u8]) {
    memory().good.extend(remembered.as_chunks().0.iter().take(MAX_REMEMBERED));
}

#[cfg(test)]
mod tests {
    use crate::{Hash, PrivateKey};

    #[test]
    fn a_good_signature_stands_for_no_other_key_message_hash_or_signature() {
        let [signer, other] = [(); 2].map(|()| PrivateKey::generate());
        let (key, signature) = (signer.public(), signer.sign([&b"x"[..]]));
        for _ in 0..2 {
            assert!(key.verifies_lasting(Hash::Sha256, [&b"x"[..]], &signature));
            assert!(!other.public().verifies_lasting(Hash::Sha256, [&b"x"[..]], &signature));
            assert!(!key.verifies_lasting(Hash::Sha256, [&b"y"[..]], &signature));
            assert!(!key.verifies_lasting(Hash::Sha384, [&b"x"[..]], &signature));
            assert!(!key.verifies_lasting(Hash::Sha256, [&b"x"[..]], &signature[1..]));
        }
    }
}

//! TRCs, certificates, signing, verifying and issuing.

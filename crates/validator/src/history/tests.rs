//! Joining and repair, as short scripts.

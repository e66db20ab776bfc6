//! For the tests of a rule that needs something of the file system.

/// Whether the temporary folder's file system does not tell when a file was created. No validator
/// can notice a restored mark there (S10).
pub fn lacks_creation_times() -> bool {
    std::env::temp_dir().metadata().and_then(|it| it.created()).is_err()
}

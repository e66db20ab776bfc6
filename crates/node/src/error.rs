//! Why a validator cannot start, or cannot go on.

use std::io;
use std::net::SocketAddr;

use tidewater_protocol::{Digest, Epoch, Height};

use crate::FileError;

/// One clear reason. An error at the start has changed nothing in the data folder.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A file that the configuration names is missing or wrong.
    #[error(transparent)]
    File(#[from] FileError),
    /// The memory setting is too low for the network's configuration.
    #[error(
        "resources.memory_mib is {allowed_mib}, but {validators} validators with the network's \
         parameters and {opening_accounts} accounts need at least {least_mib}"
    )]
    TooLittleMemory {
        /// The setting.
        allowed_mib: u64,
        /// The lowest that would do.
        least_mib: u64,
        /// The size of the committee.
        validators: usize,
        /// How many accounts genesis opens.
        opening_accounts: usize,
    },
    /// A port cannot be had.
    #[error("cannot listen on {address}: {reason}; stop what uses it, or change {setting}")]
    Listen {
        /// The setting that names it.
        setting: &'static str,
        /// Which.
        address: SocketAddr,
        /// What the system says.
        reason: io::Error,
    },
    /// The client API's settings cannot be used.
    #[error(transparent)]
    Api(#[from] tidewater_api::BindError),
    /// The peer links cannot start.
    #[error(transparent)]
    Links(#[from] tidewater_links::StartError),
    /// The signer, or the files that lead to it.
    #[error(transparent)]
    Setup(#[from] tidewater_setup::SetupError),
    /// The data folder is not this validator's, or the disk has failed.
    #[error(transparent)]
    Storage(#[from] tidewater_storage::Error),
    /// The archive's settings cannot be used.
    #[error(transparent)]
    Archive(#[from] tidewater_archive::ConfigError),
    /// The log filter cannot be understood.
    #[error("log.filter, or RUST_LOG, is not a valid filter: {0}")]
    LogFilter(String),
    /// The system refused a thread, a timer or a signal handler.
    #[error("the system refused a resource: {0}")]
    System(io::Error),
    /// A peer's checkpoint is on the disk.
    /// [`run`](crate::run) starts again by itself; whoever embeds a [`Node`](crate::Node) must start a new one.
    #[error("the validator must start again, from a checkpoint")]
    Restart,
    /// A stop could not make sure that the archive has all that the data folder has (A1).
    #[error(
        "the archive may lack the newest history, so keep this data folder: {0}. Before any wipe, \
         start the validator and stop it again"
    )]
    Unarchived(String),
    /// [`accept_loss`](crate::accept_loss) was given another hash than the data folder's.
    #[error(
        "the data folder is in epoch {0}, whose hash is {1}. If any member or client knows a later \
         handover, set trusted_handovers to a file that holds it. If no member has the blocks that lead \
         to this one, see `The newest handover is lost` in docs/spec/accepted-loss.md"
    )]
    OtherHandover(Epoch, Digest),
    /// [`accept_loss`](crate::accept_loss) would revive an epoch that has ended.
    #[error(
        "the data folder is in epoch {0}, but this validator has signed in a later one. Set \
         trusted_handovers to a file that holds every handover. If no member has the blocks that \
         lead there, see `The newest handover is lost` in docs/spec/accepted-loss.md"
    )]
    EndedEpoch(Epoch),
    /// [`accept_loss`](crate::accept_loss) lacks the consent of the signer's operator.
    #[error(
        "the signer still has its mark. On its machine, stop it, run `tidewater signer \
         give-up-mark`, and start it. Then run this again"
    )]
    MarkStands,
    /// [`accept_loss`](crate::accept_loss) would give up blocks that the archive should hold.
    #[error(
        "this validator's history reaches block {0}, but a chunk of it cannot be read. Mend the \
         archive, or copy the chunks from another member's. If nobody has that chunk, move the seals \
         from its number on out of the archive for good, and restore or empty the data folder again"
    )]
    UnreadableHistory(Height),
    /// [`accept_loss_without`](crate::accept_loss_without) was given names that do not fit.
    #[error("cannot go without those members: {0}")]
    CannotGoWithout(String),
    /// [`accept_loss`](crate::accept_loss) would give up all history.
    #[error(
        "the data folder has no history, and this validator has never used the archive at {0}. Check \
        archive.location. If its archive is lost, start it first, and let it catch up from its peers"
    )]
    UnusedArchive(String),
    /// [`accept_loss`](crate::accept_loss) could begin a second history under the same network id.
    #[error(
        "neither the data folder nor the archive has any block. Check archive.location, or start the \
        validator, and let it fetch some from its peers. If no member has any, found a new network: \
        old receipts would verify against a new history of this one"
    )]
    NoHistory,
    /// [`accept_loss`](crate::accept_loss) would give up what these objects hold.
    #[error(
        "the archive may hold more history in {}, which cannot be taken up. Run this again, since the \
        error may pass. If it stays, copy another member's objects into the archive. To give up what \
        an object holds, move it out of the archive for good",
        .0.join(" and ")
    )]
    SpoiledArchive(Vec<String>),
    /// [`accept_loss_and_drop_incomplete`](crate::accept_loss_and_drop_incomplete) would have to undo a cut.
    #[error(
        "nothing was dropped, since the data folder has a cut at block {0}, which cannot be undone. Keep \
         the folder. Once each member has run this command, start them all, so that they prove that \
         block anew. When each has executed it, stop them, and take these steps again"
    )]
    CutWithoutCommit(Height),
    /// [`accept_loss_and_drop_incomplete`](crate::accept_loss_and_drop_incomplete) would undo these blocks too.
    #[error(
        "nothing was dropped, since this validator holds payments up to block {0} that the members have \
         yet to prove anew. Once each has run this command, start them all. When each has executed \
         that block, stop them, and take these steps again. To undo those payments instead, add --even-held"
    )]
    WouldUndoHeld(Height),
    /// The folder was restored, and could make every member wait for blocks that nobody has.
    #[error(
        "the data folder is from before `accept-loss --drop-incomplete`, and may hold what that gave up. \
         Empty it. If the archive was restored too, move that away, and begin a new one. If the \
         network has lost all else, run that command again instead"
    )]
    HoldsDroppedBlocks,
    /// The folder was restored, and goes further than the one with which a loss was accepted.
    #[error(
        "the data folder, or the archive that it was rebuilt from, is from before `accept-loss`, and may \
         hold what that has undone. If the others still wait for it, accept the loss again, so that the \
         network goes on from here. Otherwise move the folder away, and keep it: it shows which receipts \
         are void. If the archive was restored too, move that away, and begin a new one, or copy one \
         that has a block from after the loss"
    )]
    HoldsUndoneBlocks,
    /// Nothing tells which blocks an accepted loss has undone, or who may hold them.
    #[error(
        "this validator has accepted a loss, but its signer cannot read the record, signer.left-out. \
         Delete that file if a new epoch has begun since, or if you are sure that the data folder and the \
         archive are those that ran last. If not, put those back first, or move both away and accept the loss again"
    )]
    DamagedLossRecord,
    /// One of our own invariants broke.
    #[error("the {0} thread panicked; this is a bug")]
    Panicked(&'static str),
}

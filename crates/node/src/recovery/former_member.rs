//! Whether a former member may give its handovers, although no member answers it as a witness (H11).

use std::fs;

use tidewater_setup::write_file;

use crate::identity::Seat;
use crate::parts::Parts;

/// It has the hash of the newest handover, if an accepted loss has undone that.
const FILE: &str = "accepted-loss-undone";

fn is_noted(parts: &Parts, seat: &Seat) -> bool {
    let noted = fs::read_to_string(parts.identity.data.join(FILE));
    noted.is_ok_and(|it| it == seat.handover_hash().to_string())
}

/// After a restart, it may reach no member that could show it again.
pub(crate) fn note_undone_handovers(parts: &Parts, seat: &Seat) {
    if parts.links.has_undone_handovers()
        && !is_noted(parts, seat)
        && let Err(error) =
            write_file(&parts.identity.data.join(FILE), seat.handover_hash().to_string())
    {
        tracing::debug!(%error, "cannot note that the handovers are undone");
    }
}

/// An idle client may know no other way to the present members.
pub(crate) fn needs_no_witnesses(parts: &Parts) -> bool {
    let seat = parts.seat();
    seat.has_retired(seat.keys.link_key())
        && !parts.links.doubts_handovers()
        && !parts.links.has_undone_handovers()
        && !is_noted(parts, &seat)
}

package tidewater;

import java.util.HashSet;
import java.util.Set;

/**
 * The members of one committee whose chain was last heard to differ from ours (K6).
 *
 * <p>A member that we know only from a handover cannot alone dispute that one, or any before it. If
 * our chain is true, it is a liar with retired keys. If ours is forged, the forger has chosen its
 * address.
 */
final class Dissent {
  private final int epoch;
  /** So many include an honest one. */
  private final int enough;

  private final Set<Address> members = new HashSet<>();

  Dissent(Committee committee, int asked) {
    epoch = committee.epoch();
    enough = Math.min(committee.oneHonest(), asked);
  }

  /** Notes whether it has our chain. Gives the epoch after which it may dispute the handovers. */
  synchronized int testify(Address member, boolean agrees) {
    if (agrees) {
      members.remove(member);
    } else {
      members.add(member);
    }
    return members.size() < enough ? epoch : 0;
  }
}

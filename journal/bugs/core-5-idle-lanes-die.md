# core-5: behind a firewall, idle lanes died unnoticed

**Found** by a test of the validators from outside.

**How it showed.** With relays that forget a flow after 20 s, the first receipt after 30 quiet seconds took 21 s. Under load, a validator that needed its repair lane executed nothing for 110 s.

**Cause.** Only the control lane had a heartbeat. A dialler that sent nothing on a lane never learned that it was dead, and the listener cannot dial.

**Fix.** Each end pings a lane on which it has heard nothing for 4 to 8 s. So no flow is idle, and the kernel ends one that is dead at both ends after 20 s. Older builds answer pings on every lane.
Silence on those lanes does not end them sooner. A peer stops reading a lane when it is out of credit, and a new connection would lose the frames in flight just then.

**Test.** `no_lane_stays_idle_at_either_end`.

**Cost.** Among 100, up to 50 more pings a second at an idle validator.

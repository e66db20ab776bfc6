//! A member with a slow disk fetches what it has missed (D22). It is told its true lag throughout.

use std::time::Duration;

use tidewater_protocol::Timestamp;

use crate::cluster::{Cluster, Disk, ms};
use crate::grants::{four, offer};

const SYNC_TENTHS: usize = 20;

#[derive(Clone, Copy)]
enum Load {
    None,
    /// Two payments a second.
    Light,
    Heavy,
}

/// A network in which validator 0 is slow, and has missed ten seconds of a heavy load.
struct Lagging {
    cluster: Cluster,
    /// How long the others' log was, after each tenth of a second.
    log_lengths: Vec<(Timestamp, usize)>,
}

impl Lagging {
    fn new() -> Self {
        let mut this = Self { cluster: four(), log_lengths: Vec::new() };
        this.cluster.set_slow(0, &[0]);
        this.cluster.set_disk(0, Disk::Stuck);
        this.cluster.lose(|sent| sent.to == 0 && ["push", "served"].contains(&sent.message.kind()));
        this.run(10, Load::Heavy);
        this.cluster.heal();
        this.run(4, Load::Heavy);
        assert!(this.gives_way() && this.lag() > ms(5_000), "{:?}", this.lag());
        this
    }

    fn run(&mut self, seconds: usize, load: Load) {
        for _ in 0..10 * seconds {
            let tenth = self.log_lengths.len();
            if matches!(load, Load::Light) && tenth.is_multiple_of(5) {
                self.cluster.submit_one(1);
            }
            let authors: &[u16] = if matches!(load, Load::Heavy) { &[1, 2, 3] } else { &[] };
            offer(&mut self.cluster, authors, 1);
            if tenth.is_multiple_of(SYNC_TENTHS) {
                self.cluster.sync(0);
            }
            self.log_lengths.push((self.cluster.now, self.cluster.nodes[1].log.len()));
            self.cluster.lag(0, self.lag(), true);
        }
    }

    fn executed(&self) -> usize {
        self.cluster.nodes[0].log.len()
    }

    fn lag(&self) -> Duration {
        let oldest = self.log_lengths.iter().find(|(_, length)| *length > self.executed());
        oldest.map_or(Duration::ZERO, |&(at, _)| self.cluster.now.since(at))
    }

    fn gives_way(&mut self) -> bool {
        self.cluster.input(0, |machine, _, _| machine.gives_way())
    }
}

#[test]
fn d22_the_date_that_limits_fetches_moves_by_itself() {
    let mut lagging = Lagging::new();
    for _ in 0..3 {
        let (executed, lag) = (lagging.executed(), lagging.lag());
        for _ in 0..8 {
            lagging.run(1, Load::Heavy);
            assert!(lagging.gives_way());
        }
        assert!(lagging.lag() > lag, "it is slower than the chain");
        assert!(lagging.executed() > executed, "it has stopped fetching");
    }
}

#[test]
fn d22_a_laggard_catches_up_once_the_heavy_load_has_ended() {
    let lag_after = |load| {
        let mut lagging = Lagging::new();
        lagging.run(20, load);
        lagging.lag()
    };
    let [light, idle] = [Load::Light, Load::None].map(lag_after);
    assert!(light < ms(5_000), "it lags by {light:?} under a light load");
    assert!(idle < ms(5_000), "it lags by {idle:?} in an idle network");
}

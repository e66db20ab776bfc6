//! Threads that share a few cores.
//!
//! Time passes in steps. As in Linux, each core has its own threads. One that wakes goes to an idle
//! core if there is one, and else waits at its last. A thread keeps its core until its queue is
//! empty or its time slice is over, and then the one that has had the least of its share follows.
//! An idle core takes a thread from another only after that has waited for a while.

use std::collections::VecDeque;

/// The length of a step. The node's lanes poll their sockets about as often.
pub const STEP_US: u64 = 500;
const STEP: f64 = STEP_US as f64;
/// How long a thread may keep a core that others wait for.
const SLICE_US: f64 = 3_000.0;
/// How long a thread waits at a busy core before an idle one takes it.
const MIGRATION_US: f64 = 8_000.0;
/// The kernel's work interrupts threads, but leaves them at least this part of a step.
const LEAST_LEFT: f64 = 0.1;

/// What one thread has had, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ThreadTime {
    pub ran_us: f64,
    /// It had work, and no core.
    pub waited_us: f64,
}

struct Thread<T> {
    /// Its share of a contended core, compared with the other threads'.
    weight: f64,
    /// Each item with the time that it still needs.
    queue: VecDeque<(f64, T)>,
    /// Work that nothing waits for. It is done before the next item.
    debt_us: f64,
    backlog_us: f64,
    /// The time that it has run, over its weight.
    virtual_us: f64,
    /// A thread runs on one core at a time, so it gets a step's length at most.
    left_in_step_us: f64,
    /// Where it runs or waits, or last ran.
    core: usize,
    is_running: bool,
    /// Since it woke, or came to its core.
    waiting_us: f64,
    time: ThreadTime,
}

impl<T> Thread<T> {
    fn has_work(&self) -> bool {
        self.debt_us > 0.0 || !self.queue.is_empty()
    }
}

#[derive(Clone, Copy, Default)]
struct Core {
    thread: Option<usize>,
    /// How many of its threads have work.
    load: usize,
    /// For this many more steps, another virtual machine has it.
    stolen_steps: u32,
    left_in_slice_us: f64,
    left_in_step_us: f64,
}

pub struct Cpu<T> {
    /// How much longer than on a usual host all work takes here.
    slowness: f64,
    threads: Vec<Thread<T>>,
    cores: Vec<Core>,
    kernel_debt_us: f64,
    kernel_us: f64,
    /// Where a thread that wakes begins, so that it cannot save up a claim by sleeping.
    virtual_us: f64,
}

impl<T> Cpu<T> {
    pub fn new(cores: usize, slowness: f64, weights: impl Iterator<Item = f64>) -> Self {
        let thread = |weight| Thread {
            weight,
            queue: VecDeque::new(),
            debt_us: 0.0,
            backlog_us: 0.0,
            virtual_us: 0.0,
            left_in_step_us: 0.0,
            core: 0,
            is_running: false,
            waiting_us: 0.0,
            time: ThreadTime::default(),
        };
        Self {
            slowness,
            threads: weights.map(thread).collect(),
            cores: vec![Core::default(); cores],
            kernel_debt_us: 0.0,
            kernel_us: 0.0,
            virtual_us: 0.0,
        }
    }

    /// [`Self::next_finished`] returns `item` once the thread has done this and all before it.
    pub fn push(&mut self, thread: usize, cost_us: f64, item: T) {
        let cost_us = cost_us * self.slowness;
        self.wake(thread, cost_us).queue.push_back((cost_us, item));
    }

    /// Gives a thread work that nothing waits for.
    pub fn charge(&mut self, thread: usize, cost_us: f64) {
        if cost_us > 0.0 {
            let cost_us = cost_us * self.slowness;
            self.wake(thread, cost_us).debt_us += cost_us;
        }
    }

    /// Gives the kernel work, which it takes from all cores alike.
    pub fn interrupt(&mut self, cost_us: f64) {
        self.kernel_debt_us += cost_us * self.slowness;
    }

    /// How long the thread would need for all its work, if it had a core.
    pub fn backlog_us(&self, thread: usize) -> f64 {
        self.threads[thread].backlog_us
    }

    pub fn core_count(&self) -> usize {
        self.cores.len()
    }

    pub fn is_idle(&self, thread: usize) -> bool {
        !self.threads[thread].has_work()
    }

    pub fn has_work(&self) -> bool {
        self.cores.iter().any(|core| core.load > 0)
    }

    /// Another virtual machine takes a core for some steps, and that core's threads stand still.
    pub fn steal(&mut self, core: usize, steps: u32) {
        self.cores[core].stolen_steps += steps;
    }

    pub fn begin_step(&mut self) {
        let count = self.cores.len() as f64;
        let taken_us = self.kernel_debt_us.min(count * STEP * (1.0 - LEAST_LEFT));
        self.kernel_debt_us -= taken_us;
        self.kernel_us += taken_us;
        let left_us = STEP - taken_us / count;
        for core in &mut self.cores {
            core.left_in_step_us = if core.stolen_steps > 0 { 0.0 } else { left_us };
            core.stolen_steps = core.stolen_steps.saturating_sub(1);
        }
        self.threads.iter_mut().for_each(|thread| thread.left_in_step_us = left_us);
    }

    /// The next item that is finished in this step. After `None`, the step is over.
    pub fn next_finished(&mut self) -> Option<T> {
        for index in 0..self.cores.len() {
            while self.cores[index].left_in_step_us > 0.0
                && let Some(thread) = self.thread_for(index)
            {
                if let Some(item) = self.run(index, thread) {
                    return Some(item);
                }
            }
        }
        for thread in self.threads.iter_mut().filter(|thread| thread.has_work()) {
            thread.time.waited_us += thread.left_in_step_us;
            thread.waiting_us += thread.left_in_step_us;
        }
        None
    }

    /// What each thread, and then the kernel, has had since the last call.
    pub fn take_times(&mut self) -> (impl Iterator<Item = ThreadTime>, f64) {
        let times = self.threads.iter_mut().map(|thread| std::mem::take(&mut thread.time));
        (times, std::mem::take(&mut self.kernel_us))
    }

    fn wake(&mut self, thread: usize, cost_us: f64) -> &mut Thread<T> {
        let thread = &mut self.threads[thread];
        if !thread.has_work() {
            (thread.virtual_us, thread.backlog_us) = (thread.virtual_us.max(self.virtual_us), 0.0);
            thread.waiting_us = 0.0;
            if self.cores[thread.core].load > 0 {
                thread.core = self.cores.iter().position(|it| it.load == 0).unwrap_or(thread.core);
            }
            self.cores[thread.core].load += 1;
        }
        thread.backlog_us += cost_us;
        thread
    }

    fn thread_for(&mut self, core: usize) -> Option<usize> {
        let can_run = |thread: &Thread<T>| thread.has_work() && thread.left_in_step_us > 0.0;
        if let Some(holder) = self.cores[core].thread {
            if self.cores[core].left_in_slice_us > 0.0 && can_run(&self.threads[holder]) {
                return Some(holder);
            }
            (self.threads[holder].is_running, self.cores[core].thread) = (false, None);
        }
        let is_idle = self.cores[core].load == 0;
        if is_idle && self.cores.iter().all(|other| other.load <= 1) {
            return None;
        }
        let may_take = |it: &Thread<T>| match is_idle {
            true => !it.is_running && it.waiting_us >= MIGRATION_US,
            false => it.core == core,
        };
        let (index, thread) = (self.threads.iter_mut().enumerate())
            .filter(|(_, thread)| may_take(thread) && can_run(thread))
            .min_by(|(_, one), (_, other)| one.virtual_us.total_cmp(&other.virtual_us))?;
        if is_idle {
            thread.waiting_us = 0.0;
        }
        self.cores[thread.core].load -= 1;
        self.cores[core].load += 1;
        (thread.core, thread.is_running) = (core, true);
        (self.cores[core].thread, self.cores[core].left_in_slice_us) = (Some(index), SLICE_US);
        self.virtual_us = self.virtual_us.max(thread.virtual_us);
        Some(index)
    }

    fn run(&mut self, core: usize, thread: usize) -> Option<T> {
        let (core, thread) = (&mut self.cores[core], &mut self.threads[thread]);
        let is_in_debt = thread.debt_us > 0.0;
        let needed_us = if is_in_debt { &mut thread.debt_us } else { &mut thread.queue[0].0 };
        let ran_us = needed_us.min(core.left_in_step_us).min(thread.left_in_step_us);
        *needed_us -= ran_us;
        let is_finished = !is_in_debt && *needed_us <= 0.0;
        core.left_in_step_us -= ran_us;
        core.left_in_slice_us -= ran_us;
        thread.left_in_step_us -= ran_us;
        thread.backlog_us -= ran_us;
        thread.virtual_us += ran_us / thread.weight;
        thread.time.ran_us += ran_us;
        let finished = thread.queue.pop_front_if(|_| is_finished);
        if !thread.has_work() {
            (thread.is_running, core.thread, core.load) = (false, None, core.load - 1);
        }
        finished.map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each thread one item of 60 ms, and says in which millisecond each is finished.
    fn finish_ms(cores: usize, slowness: f64, weights: &[f64]) -> Vec<u64> {
        let mut cpu = Cpu::new(cores, slowness, weights.iter().copied());
        (0..weights.len()).for_each(|thread| cpu.push(thread, 60_000.0, thread));
        let (mut finished, mut now_us) = (vec![0; weights.len()], 0);
        while cpu.has_work() {
            now_us += STEP_US;
            cpu.begin_step();
            while let Some(thread) = cpu.next_finished() {
                finished[thread] = now_us / 1000;
            }
        }
        finished
    }

    #[test]
    fn a_thread_uses_one_core_at_the_speed_of_its_host() {
        assert_eq!(finish_ms(4, 1.0, &[1.0, 1.0]), [60, 60]);
        assert_eq!(finish_ms(4, 1.5, &[1.0]), [90]);
    }

    #[test]
    fn threads_share_a_core_by_weight() {
        assert_eq!(finish_ms(1, 1.0, &[1.0, 1.0]), [117, 120]);
        assert_eq!(finish_ms(1, 1.0, &[1.0, 0.25]), [75, 120]);
    }

    #[test]
    fn two_threads_do_not_take_turns_at_one_core_for_long_while_another_is_idle() {
        let mut cpu = Cpu::new(2, 1.0, [1.0; 3].into_iter());
        [60_000.0, 1_000.0, 60_000.0]
            .into_iter()
            .enumerate()
            .for_each(|(it, us)| cpu.push(it, us, ()));
        for _ in 0..80_000 / STEP_US {
            cpu.begin_step();
            while cpu.next_finished().is_some() {}
        }
        assert!(!cpu.has_work());
    }

    #[test]
    fn the_kernel_takes_its_time_from_the_threads() {
        let mut cpu = Cpu::new(1, 1.0, [1.0].into_iter());
        cpu.push(0, 400.0, ());
        cpu.interrupt(200.0);
        let finished = [(); 2].map(|()| {
            cpu.begin_step();
            cpu.next_finished().is_some()
        });
        assert_eq!(finished, [false, true]);
    }
}

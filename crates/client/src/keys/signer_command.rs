//! Runs the command of an outside signer: once for each signature, or once for all.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// How long a signer's command may take. An order has usually expired by then.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

fn start(line: &str) -> io::Result<(Child, ChildStdin, ChildStdout)> {
    let mut shell = Command::new("sh");
    let mut child =
        shell.args(["-c", line]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
    Ok((child, input, output))
}

pub(crate) fn silence() -> io::Error {
    let why = format!("its command gave no answer in {} s", COMMAND_TIMEOUT.as_secs());
    io::Error::new(io::ErrorKind::TimedOut, why)
}

pub(crate) fn run(line: &str, message: &[u8]) -> io::Result<Vec<u8>> {
    let (mut child, mut input, mut output) = start(line)?;
    let ((sender, answer), message, began) =
        (mpsc::sync_channel(1), message.to_vec(), Instant::now());
    // A process that the command has started may hold the pipes for longer than it is waited for.
    std::thread::Builder::new().spawn(move || {
        // A command that ends without reading is judged by its status and its output.
        let _ = input.write_all(&message);
        drop(input);
        let mut bytes = Vec::new();
        sender.send(output.read_to_end(&mut bytes).map(|_| bytes))
    })?;
    let answer = answer.recv_timeout(COMMAND_TIMEOUT);
    while child.try_wait()?.is_none() && began.elapsed() < COMMAND_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
    match (child.try_wait()?, answer) {
        (Some(status), Ok(bytes)) if status.success() => bytes,
        (Some(status), Ok(_)) => Err(io::Error::other(format!("its command ended with {status}"))),
        _ => {
            child.kill().and_then(|()| child.wait())?;
            Err(silence())
        }
    }
}

/// A command that answers a line with a line. It is killed when this is dropped.
pub(crate) struct Resident {
    child: Child,
    questions: mpsc::SyncSender<String>,
    answers: mpsc::Receiver<String>,
}

impl Resident {
    /// One that has ended since its last answer is started again, as after an HSM has closed an idle session.
    pub fn ask(
        running: &mut Option<Self>,
        line: &str,
        message: &[u8],
        due: Instant,
    ) -> io::Result<Vec<u8>> {
        let answer = match running.as_ref().map(|it| it.answer(message, due)) {
            None | Some(Err(RecvTimeoutError::Disconnected)) => {
                running.insert(Self::start(line)?).answer(message, due)
            }
            Some(answer) => answer,
        };
        answer.map_err(|error| match error {
            RecvTimeoutError::Timeout => silence(),
            RecvTimeoutError::Disconnected => {
                io::Error::other("its command ended without an answer")
            }
        })
    }

    fn start(line: &str) -> io::Result<Self> {
        let (child, mut input, output) = start(line)?;
        let ((questions, asked), (answered, answers)) =
            (mpsc::sync_channel::<String>(1), mpsc::sync_channel(1));
        let mut lines = BufReader::new(output).lines();
        std::thread::Builder::new().spawn(move || {
            asked.iter().try_for_each(|question| {
                input.write_all(question.as_bytes()).ok()?;
                answered.send(lines.next()?.unwrap_or_default()).ok()
            })
        })?;
        Ok(Self { child, questions, answers })
    }

    fn answer(&self, message: &[u8], due: Instant) -> Result<Vec<u8>, RecvTimeoutError> {
        _ = self.questions.send(hex::encode(message) + "\n");
        let left = due.saturating_duration_since(Instant::now());
        Ok(hex::decode(self.answers.recv_timeout(left)?).unwrap_or_default())
    }
}

impl Drop for Resident {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

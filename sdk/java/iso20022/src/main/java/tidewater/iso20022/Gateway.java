package tidewater.iso20022;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import tidewater.TidewaterException;

/**
 * Reads a pacs.008 or a pacs.004, makes each of its payments, and prints a pacs.002. Or it prints a
 * day's camt.053.
 *
 * <p>Kill it at any moment, and run it again with the same message: nobody is paid twice.
 */
public final class Gateway {
  /** The same as the {@code tidewater} command's for an outcome that is not known yet. */
  static final int EXIT_PENDING = 6;
  static final int EXIT_USAGE = 2;

  private static final String USAGE =
      """
      usage: java -jar gateway.jar SETTINGS PACS008_OR_PACS004 > PACS002
             java -jar gateway.jar SETTINGS --statement CURRENCY YYYY-MM-DD [TIME_ZONE] > CAMT053""";

  /** A new wallet's book is empty, whatever the bank has paid before. */
  private static final String NO_OTHER_WALLETS =
      """
      the setting other_wallets is missing. List every other wallet from which this bank's gateways have \
      ever paid, or their payments could be made again. If there is none, set other_wallets = none""";

  /** A detail may quote another firm, which must add no line to the log. */
  private static final Pattern CONTROLS = Pattern.compile("\\p{Cc}");

  private interface Input<T> {
    T read() throws IOException, InterruptedException;
  }

  private static final class BadInput extends RuntimeException {
    BadInput(String message) {
      super(message);
    }
  }

  private final Path base;
  private final PrintStream out;
  private final PrintStream err;

  /** Paths start from {@code base}. */
  Gateway(Path base, PrintStream out, PrintStream err) {
    this.base = base;
    this.out = out;
    this.err = err;
  }

  public static void main(String[] arguments) throws InterruptedException {
    System.exit(new Gateway(Path.of(""), System.out, System.err).run(List.of(arguments)));
  }

  /** Gives the exit code. */
  int run(List<String> words) throws InterruptedException {
    boolean isStatement = words.indexOf("--statement") == 1;
    try {
      if (!(isStatement ? List.of(4, 5) : List.of(2)).contains(words.size())) {
        throw new BadInput(USAGE);
      }
      // A large message is read while the client makes its first calls.
      var message = new FutureTask<>(() -> read(base.resolve(words.get(1))));
      if (!isStatement) {
        new Thread(message).start();
      }
      String unusable = "the settings in " + words.get(0) + " cannot be used";
      Setup setup = orComplain(unusable, () -> Setup.read(base, base.resolve(words.get(0))));
      Batch batch = orComplain(unusable, setup::batch);
      Bank bank;
      try {
        bank = orComplain(unusable, () -> (isStatement ? setup.alone() : setup).bank(err));
      } catch (CancellationException | TidewaterException passing) {
        if (!isStatement) {
          Message given = Batch.resultOf(message);
          report(given, Collections.nCopies(given.transactions().size(), Status.pending(passing.getMessage())));
        }
        throw passing;
      }
      try {
        boolean isDone =
            isStatement
                ? statement(bank, words.subList(2, words.size()))
                : settle(bank, batch, Batch.resultOf(message), setup.namesOtherWallets());
        return isDone ? 0 : EXIT_PENDING;
      } finally {
        bank.client().close();
      }
    } catch (BadInput | CancellationException | TidewaterException error) {
      err.println(error.getMessage());
      return error instanceof BadInput ? EXIT_USAGE : EXIT_PENDING;
    }
  }

  private static Message read(Path file) throws InterruptedException {
    return orComplain(file + " is not a pacs.008 or pacs.004 that can be paid", () -> Message.read(file));
  }

  /** A report that could not be written, as on a full disk, must be asked for again too. */
  private boolean settle(Bank bank, Batch batch, Message message, boolean namesOtherWallets) throws InterruptedException {
    if (!message.isReturn() && !namesOtherWallets) {
      throw new BadInput(NO_OTHER_WALLETS);
    }
    if (!new Clocks(bank).havePassed(message.due())) {
      throw new BadInput("the message cannot be paid: by the ledger's clock, " + Envelope.NOT_DUE);
    }
    List<Part> transactions = message.transactions();
    bank.client().linger(batch.linger(transactions.size()));
    List<Status> statuses =
        message.isReturn()
            ? orComplain("the returns cannot be paid", () -> Returns.settle(bank, batch, message.returns()))
            : bank.settle(batch, transactions);
    return report(message, statuses) && statuses.stream().noneMatch(Status::isPending);
  }

  private boolean report(Message message, List<Status> statuses) {
    var report = new Output(out, "pacs.002.001.10", "FIToFIPmtStsRpt");
    report.begin("OrgnlGrpInfAndSts").put("OrgnlMsgId", message.id());
    report.put("OrgnlMsgNmId", message.kind()).end();
    var log = new StringBuilder();
    for (int index = 0; index < statuses.size(); index++) {
      Status status = statuses.get(index);
      log.append(status.code() + " " + CONTROLS.matcher(status.detail()).replaceAll(" ") + "\n");
      status.print(report, message.transactions().get(index));
    }
    err.print(log);
    return report.finish();
  }

  private boolean statement(Bank bank, List<String> words) throws InterruptedException {
    Input<DayStatement> day =
        () ->
            DayStatement.read(
                bank.client(),
                bank.payer().address(),
                words.get(0),
                LocalDate.parse(words.get(1)),
                words.size() > 2 ? ZoneId.of(words.get(2)) : ZoneOffset.UTC);
    return orComplain("there is no such statement", day).print(out);
  }

  private static <T> T orComplain(String complaint, Input<T> input) throws InterruptedException {
    try {
      return input.read();
    } catch (IllegalArgumentException | DateTimeException | UncheckedIOException | IOException error) {
      throw new BadInput(complaint + ": " + (error instanceof IOException ? error : error.getMessage()));
    }
  }
}

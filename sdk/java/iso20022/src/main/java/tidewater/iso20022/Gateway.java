package tidewater.iso20022;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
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

  private interface Input<T> {
    T read() throws IOException, InterruptedException;
  }

  private Gateway() {}

  public static void main(String[] arguments) throws InterruptedException {
    List<String> words = List.of(arguments);
    boolean isStatement = words.indexOf("--statement") == 1;
    if (!(isStatement ? List.of(4, 5) : List.of(2)).contains(words.size())) {
      System.err.println(USAGE);
      System.exit(EXIT_USAGE);
    }
    try {
      String unusable = "the settings in " + words.get(0) + " cannot be used";
      Setup setup = orExit(unusable, () -> Setup.read(Path.of(words.get(0))));
      Batch batch = orExit(unusable, setup::batch);
      Bank bank = orExit(unusable, setup::bank);
      boolean isDone =
          isStatement
              ? statement(bank, words.subList(2, words.size()))
              : settle(bank, batch, Path.of(words.get(1)));
      System.exit(isDone ? 0 : EXIT_PENDING);
    } catch (TidewaterException error) {
      System.err.println(error.getMessage());
      System.exit(EXIT_PENDING);
    }
  }

  /** A report that could not be written, as on a full disk, must be asked for again too. */
  private static boolean settle(Bank bank, Batch batch, Path file) throws InterruptedException {
    String unusable = file + " is not a pacs.008 or pacs.004 that can be paid";
    Message message = orExit(unusable, () -> Message.read(file));
    List<Part> transactions = message.transactions();
    bank.client().linger(batch.linger(transactions.size()));
    List<Status> statuses =
        message.isReturn()
            ? Returns.settle(bank, batch, orExit(unusable, message::returns))
            : bank.settle(batch, transactions);
    var report = new Output(System.out, "pacs.002.001.10", "FIToFIPmtStsRpt");
    report.begin("OrgnlGrpInfAndSts").put("OrgnlMsgId", message.id());
    report.put("OrgnlMsgNmId", message.kind()).end();
    var log = new StringBuilder();
    for (int index = 0; index < statuses.size(); index++) {
      Status status = statuses.get(index);
      log.append(status.code() + " " + status.detail() + "\n");
      status.print(report, transactions.get(index));
    }
    System.err.print(log);
    boolean isWritten = report.finish();
    try {
      bank.outbox().saveDebits();
    } catch (IOException | TidewaterException error) {
      System.err.println("the next run will take longer to begin: " + error.getMessage());
    }
    return isWritten && statuses.stream().noneMatch(Status::isPending);
  }

  private static boolean statement(Bank bank, List<String> words) throws InterruptedException {
    Input<DayStatement> day =
        () ->
            DayStatement.read(
                bank.client(),
                bank.payer().address(),
                words.get(0),
                LocalDate.parse(words.get(1)),
                words.size() > 2 ? ZoneId.of(words.get(2)) : ZoneOffset.UTC);
    return orExit("there is no such statement", day).print(System.out);
  }

  private static <T> T orExit(String complaint, Input<T> input) throws InterruptedException {
    try {
      return input.read();
    } catch (IllegalArgumentException | DateTimeException | IOException error) {
      System.err.println(complaint + ": " + (error instanceof IOException ? error : error.getMessage()));
      System.exit(EXIT_USAGE);
      throw new AssertionError("it has exited", error);
    }
  }
}

package tidewater;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The final answer for a key. Only {@link #to} makes one, and that does no I/O (sdk/once.md, O1 to O3). */
public final class Answer {
  /** More than any order's lifetime. A repeat's expiry may be off by as much. */
  static final Duration BEYOND_ANY_LIFETIME = Duration.ofMinutes(15);
  static final Bytes CANCELLED_MEMO = Bytes.fromText("cancelled");

  private static final Bytes VETO_MEMO = Bytes.fromText("rejected before version 6");

  public enum Kind {
    /** The caller's money has moved under this reference. */
    APPLIED,
    REJECTED,
    /** A note has used it up. */
    CANCELLED,
    /** It names a hold, which may yet be settled, or a release. */
    HELD,
    /** A transfer with other contents has used it up, or one that is not the caller's. */
    CONFLICT,
    /** It was told as a "no", and an accepted loss has undone the cause. */
    UNDONE,
    /** It is not known: one of the {@link Answer#plainTransfers} may have paid what was asked for. No outbox will pay it. */
    UNCLEAR
  }

  /**
   * A transfer that has used up the key in this wallet's book or folder.
   *
   * @param isCarried whether a note carries it, or an earlier release has stored it
   */
  record Candidate(Address wallet, Book.Use use, boolean isCarried) {}

  /** @param order empty for a look-up */
  record Question(Reference key, Collection<Address> wallets, Optional<Address> group, Optional<Order> order, Instant askedAt) {
    Question(Reference key, Collection<Address> wallets, Optional<Address> group, Optional<Order> order) {
      this(key, wallets, group, order, Instant.now());
    }
  }

  /** What a leg gives to whom. */
  private record Credit(Address payee, Amount amount) {}

  private final Kind kind;
  private final Book.Use use;
  /** Whether the use has the order's contents, so that its receipt is the order's. */
  final boolean isRepeat;
  /** Whether the folder must have it before the caller does, since an accepted loss could undo it. */
  final boolean isKept;
  private final List<TransferId> plainTransfers;

  private Answer(Kind kind, Book.Use use, boolean isRepeat, boolean isKept, List<TransferId> plainTransfers) {
    this.plainTransfers = plainTransfers;
    this.kind = kind;
    this.use = use;
    this.isRepeat = isRepeat;
    this.isKept = isKept;
  }

  public Kind kind() {
    return kind;
  }

  /** The transfer that has used up the key. */
  public Book.Use use() {
    return use;
  }

  /** What was paid under the key without an outbox, beside a "no" or an unclear answer. The ledger cannot tell whether those are fees. */
  public List<TransferId> plainTransfers() {
    return plainTransfers;
  }

  /** Empty if the key is free. The candidates are in the order of sdk/once.md. */
  static Optional<Answer> to(Question question, List<Candidate> candidates) {
    return choose(candidates, it -> repeats(it.use, question), it -> isCallers(it, question), question.group)
        .map(it -> besidePlainTransfers(judge(it, question), it, question, candidates));
  }

  /** For a key that is no reference, such as an alias: there a payment counts whatever it bears. */
  static Optional<Book.Use> holderAmong(List<Candidate> candidates) {
    return choose(candidates, it -> false, it -> true, Optional.empty()).map(Candidate::use);
  }

  static boolean isCancellation(Order order) {
    return order.action() instanceof Action.Note && (order.memo().equals(CANCELLED_MEMO) || order.memo().toText().startsWith("RJCT "));
  }

  private static Optional<Candidate> choose(
      List<Candidate> candidates, Predicate<Candidate> repeats, Predicate<Candidate> isCallers, Optional<Address> group) {
    if (candidates.size() < 2) {
      return candidates.stream().findFirst();
    }
    Predicate<Candidate> isPaid = it -> it.use.isPaid() && claims(it) && isCallers.test(it);
    var rejected = candidates.stream().filter(it -> !isApplied(it.use) && isCallers.test(it));
    List<List<Credit>> askedFor = rejected.flatMap(it -> creditsOf(it.use).stream()).toList();
    Predicate<Candidate> paysWhatWasRejected =
        it -> it.use.isPaid() && isCallers.test(it) && creditsOf(it.use).filter(askedFor::contains).isPresent();
    List<Predicate<Candidate>> lines =
        List.of(
            it -> isApplied(it.use) && repeats.test(it),
            isPaid.and(it -> group.equals(Optional.of(it.wallet))),
            isPaid,
            paysWhatWasRejected,
            it -> !isVeto(it.use),
            it -> true);
    return lines.stream().map(line -> candidates.stream().filter(line).findFirst()).flatMap(Optional::stream).findFirst();
  }

  private static Optional<List<Credit>> creditsOf(Book.Use use) {
    var legs = use.record().map(it -> it.transfer().order().action()).filter(it -> it instanceof Action.Pay).map(Action::legs);
    return legs.map(all -> all.stream().map(it -> new Credit(it.to(), it.amount())).toList());
  }

  /** The ledger cannot tell a fee from a corrected payment. */
  private static Answer besidePlainTransfers(Answer answer, Candidate chosen, Question question, List<Candidate> all) {
    boolean isPlain = chosen.use.isPaid() && isCallers(chosen, question);
    boolean standsAnyway = answer.kind == Kind.APPLIED || answer.kind == Kind.HELD || isPlain && claims(chosen);
    if (standsAnyway || all.size() < 2) {
      return answer;
    }
    List<Book.Use> own = all.stream().filter(it -> isCallers(it, question)).map(Candidate::use).toList();
    List<Book.Use> plain = own.stream().filter(Book.Use::isPaid).toList();
    List<TransferId> ids = plain.stream().map(Book.Use::id).distinct().toList();
    var asked = Stream.concat(own.stream().filter(it -> !isApplied(it)).map(Answer::orderOf), question.order.stream());
    List<Address> payees = asked.flatMap(Answer::payeesOf).toList();
    if (mayLackSome(all) || !isPlain && plain.stream().map(Answer::orderOf).flatMap(Answer::payeesOf).anyMatch(payees::contains)) {
      return new Answer(Kind.UNCLEAR, answer.use, false, answer.isKept, ids);
    }
    return isPlain ? answer : new Answer(answer.kind, answer.use, answer.isRepeat, answer.isKept, ids);
  }

  private static Stream<Address> payeesOf(Order order) {
    Action action = order.action();
    HoldTerms terms = action instanceof Action.Hold hold ? hold.terms() : action instanceof Action.Settle end ? end.terms() : null;
    List<Leg> legs = terms != null ? terms.legs() : action instanceof Action.Pay pay ? pay.legs() : List.of();
    return legs.stream().map(Leg::to);
  }

  /** Whether a copy has as many paid entries for the key as it keeps. */
  private static boolean mayLackSome(List<Candidate> all) {
    var paid = all.stream().filter(it -> isApplied(it.use) && !it.use.isNote());
    var ids = paid.collect(Collectors.groupingBy(Candidate::wallet, Collectors.mapping(it -> it.use.id(), Collectors.toSet())));
    return ids.values().stream().anyMatch(it -> it.size() >= KeyIndex.MOST_PAID);
  }

  private static Answer judge(Candidate chosen, Question question) {
    Book.Use use = chosen.use;
    boolean isLookUp = question.order.map(Answer::isCancellation).orElse(true);
    boolean isRepeat = repeats(use, question);
    Kind kind;
    if (use.record().isEmpty()) {
      kind = Kind.UNDONE;
    } else if (isRepeat && !isLookUp) {
      kind = isApplied(use) ? Kind.APPLIED : Kind.REJECTED;
    } else if (isApplied(use) && !use.isPaid()) {
      kind = Kind.CANCELLED;
    } else {
      kind = isLookUp && isCallers(chosen, question) ? lookedUp(use) : Kind.CONFLICT;
    }
    boolean isNote = question.order.filter(it -> it.action() instanceof Action.Note).isPresent();
    boolean losesNothing = isNote && use.isPaid() && isCallers(chosen, question);
    return new Answer(kind, use, isRepeat, kind != Kind.APPLIED && kind != Kind.HELD && !losesNothing, List.of());
  }

  private static Kind lookedUp(Book.Use use) {
    Action action = orderOf(use).action();
    if (!isApplied(use)) {
      return Kind.REJECTED;
    } else if (action instanceof Action.Pay || action instanceof Action.Settle || action instanceof Action.Seize) {
      return Kind.APPLIED;
    }
    return action instanceof Action.Hold || action instanceof Action.Release ? Kind.HELD : Kind.CONFLICT;
  }

  /** Any one key of a policy can claim a key for an outsider's order, or for another reference. */
  private static boolean isCallers(Candidate candidate, Question question) {
    if (!bears(candidate.use, question.key)) {
      return false;
    }
    Order used = orderOf(candidate.use);
    Stream<Address> owners =
        used.action() instanceof Action.Ending it
            ? Stream.concat(Stream.of(it.terms().resolver()), it.terms().legs().stream().map(Leg::from))
            : Payers.of(used, it -> false).stream();
    return question.group.equals(Optional.of(candidate.wallet)) || owners.anyMatch(question.wallets::contains);
  }

  private static boolean claims(Candidate candidate) {
    Transfer transfer = candidate.use.record().orElseThrow().transfer();
    return candidate.isCarried || !transfer.order().claims().isEmpty() || OldClaims.hasOne(transfer);
  }

  /** By bytes, so that it does not matter how a caller has built the action. */
  private static boolean repeats(Book.Use use, Question question) {
    Order order = question.order.filter(it -> it.reference().equals(question.key)).orElse(null);
    if (order == null || !bears(use, question.key)) {
      return false;
    } else if (isVeto(use)) {
      return !(order.action() instanceof Action.Note);
    }
    Order first = orderOf(use);
    Action action = order.action();
    // A repeat gives a hold the same expiry, or counts the same life from a later moment.
    if (first.action() instanceof Action.Hold held && action instanceof Action.Hold hold) {
      HoldTerms it = hold.terms();
      Instant expiry = held.terms().expiry();
      Duration gap = Duration.between(expiry, it.expiry());
      // Deadlines go by the ledger's time, so they do not always show how much later it is.
      Duration age = Duration.between(use.record().orElseThrow().receipt().date(), question.askedAt);
      var delays = Stream.of(Duration.ZERO, Duration.between(first.deadline(), order.deadline()), age);
      if (delays.anyMatch(later -> gap.minus(later).abs().compareTo(BEYOND_ANY_LIFETIME) <= 0)) {
        action = new Action.Hold(new HoldTerms(it.legs(), it.resolver(), expiry, it.lock()));
      }
    }
    return first.memo().equals(order.memo()) && ActionLayout.encode(first.action()).equals(ActionLayout.encode(action));
  }

  /** By such a hold, an earlier release had the ledger keep the rejection of any order under a reference. */
  private static boolean isVeto(Book.Use use) {
    return use.record().isPresent()
        && !isApplied(use)
        && orderOf(use).memo().equals(VETO_MEMO)
        && orderOf(use).action().legs().stream().anyMatch(leg -> leg.amount().minorUnits().bitCount() == Long.SIZE);
  }

  private static boolean bears(Book.Use use, Reference key) {
    return use.record().isPresent() && orderOf(use).reference().equals(key);
  }

  private static boolean isApplied(Book.Use use) {
    return use.record().filter(it -> it.receipt().isApplied()).isPresent();
  }

  private static Order orderOf(Book.Use use) {
    return use.record().orElseThrow().transfer().order();
  }
}

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Sends and receives payments through {@code tessa gateway}, with the standard library alone.
 *
 * <p>GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. Give the
 * receiver's gateway --ledger. A payment is a pacs.008 or a pacs.009, and its key is its file's
 * name, less the extension. Its answer is a pacs.002, which comes back in the gateway's reply. The
 * payer keeps KEY.sent beside each payment, which makes it safe to run again.
 */
public final class Payments {
  private static final String KEY = "[A-Za-z0-9-]{1,64}";
  private static final String ISO = "urn:iso:std:iso:20022:tech:xsd:";
  // A status report gives these back, with "Orgnl" before each.
  private static final List<String> IDS = List.of("MsgId", "InstrId", "EndToEndId", "TxId", "UETR");
  private static final List<String> FINAL = List.of("ACSC", "ACCC", "RJCT");
  private static final Pattern SENT = Pattern.compile("([0-9a-f]{32}) (\\S{24}) (.+)");
  // The longest that a gateway offers a message.
  private static final int PATIENCE_S = 60;
  // The statuses give a gateway without --ledger the same outcomes. 429 is "not taken".
  private static final Map<String, Integer> STATUS =
      Map.of("acknowledged", 200, "rejected", 422, "conflict", 409, "not_sent", 429, "", 429);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The digest is the fingerprint. A void has no body. */
  private record Message(
      String from,
      String to,
      String key,
      String deadline,
      String actBy,
      String digest,
      byte[] body) {}

  /** A line of KEY.sent. The terms are the payment's digest and its receiver. */
  private record Sent(String log, String deadline, String terms) {}

  private record Reply(int status, String json) {}

  /** The outcome is "" for "not taken". */
  private record Verdict(String outcome, byte... answer) {}

  private Payments() {}

  /** Runs the receiver or the payer. */
  public static void main(String[] args) throws InterruptedException {
    System.setOut(new PrintStream(System.out, true, UTF_8));
    try {
      if (args.length == 2 && args[0].equals("init")) {
        init(Path.of(args[1]).toAbsolutePath());
      } else if (args.length == 3 && args[0].equals("receive")) {
        receive(args[1], Path.of(args[2]).toAbsolutePath());
      } else if (args.length > 3 && args[0].equals("pay")) {
        pay(args[1], args[2], Stream.of(args).skip(3).filter(it -> !it.endsWith(".sent")).toList());
      } else {
        fail("Payments.java init LEDGER | receive LISTEN LEDGER | pay GATEWAY ADDRESS FILE...");
      }
    } catch (IOException | IllegalArgumentException error) {
      fail(error.toString());
    }
  }

  /** Its root, or null unless all is well formed, and a pacs of one of these numbers. */
  private static Element document(byte[] body, String... numbers) {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
    try {
      // A DOCTYPE could define entities.
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      var parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      Element root = parser.parse(new ByteArrayInputStream(body)).getDocumentElement();
      String kind = String.valueOf(root.getNamespaceURI());
      boolean isOne = Stream.of(numbers).anyMatch(it -> kind.startsWith(ISO + "pacs." + it + "."));
      return isOne ? root : null;
    } catch (SAXException | IOException notXml) {
      return null;
    } catch (ParserConfigurationException error) {
      throw new IllegalStateException(error);
    }
  }

  private static List<Element> all(Element parent, String name) {
    var nodes = parent.getElementsByTagNameNS("*", name);
    return IntStream.range(0, nodes.getLength()).mapToObj(at -> (Element) nodes.item(at)).toList();
  }

  private static String text(Element parent, String name) {
    return all(parent, name).stream().map(it -> it.getTextContent().strip()).findFirst().orElse("");
  }

  /** There are none unless it is a payment, and a status report could name them all. */
  private static List<Element> transactions(byte[] body) {
    Element payment = document(body, "008", "009");
    if (payment == null || !text(payment, "MsgId").matches("(?s).{1,35}")) {
      return List.of();
    }
    List<Element> found = all(payment, "CdtTrfTxInf");
    boolean areNamed = found.stream().allMatch(it -> text(it, "EndToEndId").matches("(?s).{1,35}"));
    return areNamed ? found : List.of();
  }

  private static boolean names(Element entry, Element payment) {
    for (String id : IDS) {
      String own = text(payment, id);
      if (!List.of("", own.isEmpty() ? "NOTPROVIDED" : own).contains(text(entry, "Orgnl" + id))) {
        return false;
      }
    }
    return true;
  }

  /** The final status in the entries that name no other payment, or else in the group's. */
  private static String statusOf(Element payment, Element report) {
    List<Element> groups = all(report, "OrgnlGrpInfAndSts");
    List<Element> ours = groups.stream().filter(it -> names(it, payment)).toList();
    List<String> found =
        all(report, "TxInfAndSts").stream()
            .filter(it -> !ours.isEmpty() || groups.isEmpty() || !text(it, "OrgnlMsgId").isEmpty())
            .filter(it -> names(it, payment))
            .map(it -> text(it, "TxSts"))
            .filter(it -> !it.isEmpty())
            .toList();
    var said = found.isEmpty() ? ours.stream().map(it -> text(it, "GrpSts")) : found.stream();
    List<String> finals = said.filter(FINAL::contains).toList();
    // A report that both settles and rejects it says nothing.
    return finals.stream().map("RJCT"::equals).distinct().count() == 1 ? finals.get(0) : "";
  }

  private static String stamp(Instant time) {
    return new DateTimeFormatterBuilder().appendInstant(3).toFormatter().format(time);
  }

  /** A text in a reply. Java has JSON's escapes, but for the controls that XML forbids too. */
  private static String field(String json, String name) {
    var found = Pattern.compile("[{,]\"" + name + "\":\"(([^\"\\\\]|\\\\[^u])*+)\"").matcher(json);
    return found.find() ? found.group(1).translateEscapes() : "";
  }

  private static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException(error);
    }
  }

  /** Null only if there is no such file. Files.exists would take any error for that. */
  private static byte[] read(Path path) throws IOException {
    try {
      return Files.readAllBytes(path);
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  private static List<Sent> noted(Path note) throws IOException {
    List<Sent> lines = new ArrayList<>();
    byte[] bytes = Objects.requireNonNullElse(read(note), new byte[0]);
    for (var line : new String(bytes, UTF_8).lines().map(SENT::matcher).toList()) {
      if (!line.matches()) {
        throw new IOException(note + " is damaged, and its payment may have been made");
      }
      lines.add(new Sent(line.group(1), line.group(2), line.group(3)));
    }
    return lines;
  }

  private static Reply ask(String gateway, String path, HttpRequest.Builder request)
      throws InterruptedException {
    request.uri(URI.create("http://" + gateway + "/v1/" + path));
    var asked = CLIENT.sendAsync(request.build(), BodyHandlers.ofString());
    try {
      // A request's own timeout would not cover the reply's body.
      var reply = asked.get(PATIENCE_S + 10, TimeUnit.SECONDS);
      return new Reply(reply.statusCode(), reply.body().strip());
    } catch (ExecutionException | TimeoutException error) {
      asked.cancel(true);
      return new Reply(504, "unknown: " + error);
    }
  }

  /**
   * Repeats the request until its reply is final.
   *
   * <p>Every run begins with the log and the deadline of the first. So a gateway that has another
   * log (421), or has forgotten the key (404), says so and does not take it for a new payment.
   */
  private static String send(String gateway, String to, String key, Path note, byte[] body)
      throws IOException, InterruptedException {
    String terms = sha256(body) + " " + to;
    String newDeadline = "";
    Instant giveUp = Instant.now().plusSeconds(PATIENCE_S);
    while (noted(note).stream().noneMatch(it -> it.terms.equals(terms))) {
      Reply reply = ask(gateway, "log", HttpRequest.newBuilder());
      String log = field(reply.json, "log");
      if (!log.isEmpty()) {
        newDeadline = stamp(Instant.now().plusSeconds(PATIENCE_S));
        Files.writeString(note, log + " " + newDeadline + " " + terms + "\n", CREATE, APPEND);
      } else if (reply.status < 500 || Instant.now().isAfter(giveUp)) {
        return "the gateway names no log, so nothing was sent in this run: " + reply.json;
      } else {
        Thread.sleep(500);
      }
    }
    sync(sync(note).getParent());
    List<Sent> lines = noted(note);
    var request =
        HttpRequest.newBuilder()
            .headers("Content-Type", "application/xml", "Idempotency-Key", key)
            .header("Tessa-Log", lines.get(0).log)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    for (String deadline = lines.get(0).deadline; ; ) {
      String query = "?to=" + URLEncoder.encode(to, UTF_8) + "&deadline=" + deadline;
      Reply reply = ask(gateway, "messages" + query, request);
      // If the log is declared lost the ledger can tell, unless the key had other terms too.
      if (reply.status == 421 && lines.stream().allMatch(it -> it.terms.equals(terms))) {
        reply = ask(gateway, "messages/" + key + query, request.copy().DELETE());
      }
      boolean isFinal = reply.status < 500 && !field(reply.json, "outcome").equals("unknown");
      // A repeat asks again for an answer that has not got through.
      isFinal &= !field(reply.json, "missing").equals("undelivered");
      // A load balancer has a 503 of its own.
      boolean isNotSent = reply.status == 503 && field(reply.json, "outcome").equals("not_sent");
      isFinal |= isNotSent && newDeadline.equals(deadline);
      if (isFinal || Instant.now().isAfter(giveUp)) {
        return reply.json;
      }
      Thread.sleep(500);
      // An earlier try was not sent, as after a restart. Only a later deadline opens another.
      newDeadline = isNotSent ? stamp(Instant.now().plusSeconds(PATIENCE_S)) : "";
      deadline = newDeadline.isEmpty() ? deadline : newDeadline;
    }
  }

  /** Only this makes a ledger. An empty one, in place of the real one, would void booked keys. */
  private static void init(Path ledger) throws IOException {
    try (Stream<Path> names = Files.list(Files.createDirectories(ledger))) {
      if (names.anyMatch(it -> !it.endsWith("lost+found"))) {
        fail(ledger + " is not empty");
      }
    }
    Files.createFile(ledger.resolve(".lock"));
    sync(sync(ledger).getParent());
  }

  private static void receive(String address, Path ledger) throws IOException {
    if (read(ledger.resolve(".lock")) == null) {
      fail(ledger + " holds no ledger. Is its disk mounted? `init` makes a new one");
    }
    FileChannel locks = FileChannel.open(ledger.resolve(".lock"), WRITE);
    URI place = URI.create("http://" + address);
    // Otherwise an answer waits 40 ms behind its head.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // Past this many, it closes without notice a connection that the gateway may be using again.
    System.setProperty("sun.net.httpserver.maxIdleConnections", "" + Integer.MAX_VALUE);
    // The gateway makes 1,024 POSTs at once.
    var server = HttpServer.create(new InetSocketAddress(place.getHost(), place.getPort()), 1024);
    server.createContext("/", exchange -> handle(exchange, ledger, locks));
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
    System.out.println("ready");
  }

  private static void handle(HttpExchange exchange, Path ledger, FileChannel locks)
      throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      boolean isVoid = exchange.getRequestMethod().equals("DELETE");
      Verdict verdict =
          take(
              ledger,
              locks,
              new Message(
                  headers.getFirst("Tessa-From"),
                  Objects.toString(headers.getFirst("Tessa-To"), ""),
                  Objects.toString(headers.getFirst("Idempotency-Key"), ""),
                  headers.getFirst("Tessa-Deadline"),
                  headers.getFirst("Tessa-Act-By"),
                  Objects.toString(headers.getFirst("Tessa-Fingerprint"), ""),
                  isVoid ? null : exchange.getRequestBody().readAllBytes()));
      if (!verdict.outcome.isEmpty()) {
        exchange.getResponseHeaders().set("Tessa-Outcome", verdict.outcome);
      }
      exchange.getResponseHeaders().set("Content-Type", "application/xml");
      int length = verdict.answer.length;
      exchange.sendResponseHeaders(STATUS.get(verdict.outcome), length == 0 ? -1 : length);
      exchange.getResponseBody().write(verdict.answer);
    }
  }

  private static Path sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
      return path;
    }
  }

  private static Path draft(Path entry, byte[] content) throws IOException {
    return sync(Files.write(entry.resolveSibling(".draft " + entry.getFileName()), content));
  }

  /**
   * Books, rejects or voids, unless the key is decided. Nothing else gives an outcome.
   *
   * <p>The entry is the payment. Its row has its highest void or "rejected", and its fingerprint.
   * A further file has the name that was paid, unless an address was.
   */
  private static String decide(Path entry, Message message) throws IOException {
    Path folder = entry.getParent();
    Path row = folder.resolve("." + entry.getFileName());
    Path nameFile = folder.resolve(".to " + entry.getFileName());
    String paidTo = new String(Objects.requireNonNullElse(read(nameFile), new byte[0]), UTF_8);
    byte[] found = read(row);
    String[] fields = (found == null ? " " : new String(found, UTF_8)).split(" ", 2);
    String state = fields[0];
    String decidedAs = fields[1];
    byte[] booked = read(entry);
    if (booked == null && !state.equals("rejected") && state.compareTo(message.deadline) < 0) {
      decidedAs = message.digest;
      if (!paidTo.equals(message.to)) {
        paidTo = message.to;
        Files.move(draft(entry, paidTo.getBytes(UTF_8)), nameFile, ATOMIC_MOVE);
      }
      if (message.body == null) {
        state = message.deadline;
      } else if (!transactions(message.body).isEmpty()) { // A bank's own checks belong here.
        booked = message.body;
      } else {
        state = "rejected";
      }
      Files.move(draft(entry, (state + " " + decidedAs).getBytes(UTF_8)), row, ATOMIC_MOVE);
      if (booked != null) {
        sync(folder);
        Path ready = draft(entry, booked);
        // A sender with no keys may be told that it has not come, once this time has passed.
        String limit = Objects.toString(message.actBy, message.deadline);
        if (Instant.now().isAfter(Instant.parse(limit))) {
          Files.delete(ready);
          return "";
        }
        Files.move(ready, entry, ATOMIC_MOVE);
      }
    }
    sync(folder);
    if (booked == null && !state.equals("rejected")) {
      return "not_sent";
    }
    if (!decidedAs.isEmpty() && !List.of("", decidedAs).contains(message.digest)) {
      return "conflict";
    }
    if (!paidTo.isEmpty() && !List.of("", paidTo).contains(message.to)) {
      return "conflict";
    }
    if (booked == null) {
      return "rejected";
    }
    boolean isSame = message.body == null || Arrays.equals(booked, message.body);
    return isSame ? "acknowledged" : "conflict";
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  /** The same bytes each time, since the gateway may ask again. */
  private static byte[] reportOn(Path entry) throws IOException {
    Element payment = document(Files.readAllBytes(entry), "008", "009");
    if (payment == null) { // Another instance, which reads more encodings, has booked it.
      return new byte[0];
    }
    UUID id = UUID.nameUUIDFromBytes(entry.getFileName().toString().getBytes(UTF_8));
    var report = new StringBuilder("<Document xmlns=\"" + ISO + "pacs.002.001.10\">");
    report.append("<FIToFIPmtStsRpt><GrpHdr><MsgId>" + id.toString().replace("-", "") + "</MsgId>");
    report.append("<CreDtTm>" + stamp(Files.getLastModifiedTime(entry).toInstant()));
    report.append("</CreDtTm></GrpHdr>");
    String kind = payment.getNamespaceURI().substring(ISO.length());
    String group = "<OrgnlMsgId>" + escape(text(payment, "MsgId")) + "</OrgnlMsgId>";
    group += "<OrgnlMsgNmId>" + escape(kind) + "</OrgnlMsgNmId>";
    List<Element> transactions = all(payment, "CdtTrfTxInf");
    // An entry for each of many transactions would not fit into an answer's 16 KiB.
    if (transactions.size() > 1) {
      report.append("<OrgnlGrpInfAndSts>" + group + "<GrpSts>ACSC</GrpSts></OrgnlGrpInfAndSts>");
    } else {
      report.append("<TxInfAndSts><OrgnlGrpInf>" + group + "</OrgnlGrpInf><OrgnlEndToEndId>");
      report.append(escape(text(transactions.get(0), "EndToEndId")));
      report.append("</OrgnlEndToEndId><TxSts>ACSC</TxSts></TxInfAndSts>");
    }
    return (report + "</FIToFIPmtStsRpt></Document>").getBytes(UTF_8);
  }

  /** Each key has a byte of .lock, so that an instance which hangs holds up only its own. */
  private static FileLock turn(FileChannel locks, String name) throws IOException {
    long at = Long.parseLong(sha256(name.getBytes(UTF_8)).substring(0, 14), 16);
    for (int tries = 0; tries < 100; tries++, LockSupport.parkNanos(10_000_000)) {
      try {
        FileLock lock = locks.tryLock(at, 1, false);
        if (lock != null) {
          return lock;
        }
      } catch (OverlappingFileLockException expected) {
        // Another thread has it.
      }
    }
    throw new IOException("another request is still deciding " + name);
  }

  /** After an error there is no reply, since the key may be booked. */
  private static Verdict take(Path ledger, FileChannel locks, Message message) throws IOException {
    String key = message.key;
    // The server takes a tab for a blank, so such a key could pass for another.
    if (key.isEmpty() || key.contains(" ")) {
      return new Verdict(message.body == null ? "not_sent" : "rejected");
    }
    String name = key.matches(KEY) ? key : "_" + sha256(key.getBytes(ISO_8859_1));
    Path entry = ledger.resolve(message.from.split(",")[0] + " " + name);
    FileLock lock = turn(locks, entry.getFileName().toString());
    Verdict bare;
    try (lock) {
      bare = new Verdict(decide(entry, message));
    }
    return bare.outcome.equals("acknowledged") ? new Verdict(bare.outcome, reportOn(entry)) : bare;
  }

  private static void pay(String gateway, String to, List<String> files)
      throws IOException, InterruptedException {
    Map<String, byte[]> bodies = new LinkedHashMap<>();
    Map<String, Path> notes = new LinkedHashMap<>();
    if (files.isEmpty()) {
      fail("none of these files is a payment");
    }
    for (String file : files) {
      String key = Path.of(file).getFileName().toString().replaceFirst("\\.[^.]*$", "");
      notes.put(key, Path.of(file).toAbsolutePath().resolveSibling(key + ".sent"));
      if (bodies.put(key, Files.readAllBytes(Path.of(file))) != null || !key.matches(KEY)) {
        fail("each file needs a name of its own, of up to 64 letters, digits and hyphens");
      }
      // Of several transactions, one answer might settle only some.
      if (transactions(bodies.get(key)).size() != 1) {
        fail(key + ": not a well-formed pacs.008 or 009 of one transaction; nothing was sent");
      }
    }
    List<String> unsettled = new ArrayList<>(bodies.keySet());
    for (String key : bodies.keySet()) {
      String reply = send(gateway, to, key, notes.get(key), bodies.get(key));
      String answer = field(reply, "body");
      byte[] encoded = Base64.getDecoder().decode(field(reply, "base64"));
      Element report = document(answer.isEmpty() ? encoded : answer.getBytes(UTF_8), "002");
      Element payment = document(bodies.get(key), "008", "009");
      String status = report == null ? "" : statusOf(payment, report);
      if (!field(reply, "outcome").equals("acknowledged")) {
        System.err.println(key + ": " + reply);
      } else if (!FINAL.contains(status)) {
        String why = "the receiver has it, but no final status came; do not pay again";
        System.err.println(key + ": " + why + ": " + reply);
      } else {
        System.out.println(key + ": " + (answer.isEmpty() ? status : answer));
        unsettled.removeIf(it -> it.equals(key) && !status.equals("RJCT"));
      }
    }
    if (!unsettled.isEmpty()) {
      fail("not known to be settled: " + String.join(" ", unsettled));
    }
  }

  private static void fail(String why) {
    System.err.println(why);
    System.exit(1);
  }
}

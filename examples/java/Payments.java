import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/**
 * Sends and receives payments through {@code tessa gateway}, with the standard library alone.
 *
 * <p>GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. Give the
 * receiver's gateway --ledger. A payment is a pacs.008 or a pacs.009, and its key is its file's
 * name, less the extension. Its answer is a pacs.002, which comes back in the gateway's reply.
 */
public final class Payments {
  private static final String KEY = "[A-Za-z0-9-]{1,35}";
  private static final String ISO = "urn:iso:std:iso:20022:tech:xsd:";
  // A status report gives these back, with "Orgnl" before each.
  private static final List<String> IDS = List.of("MsgId", "InstrId", "EndToEndId", "TxId", "UETR");
  // The longest that a gateway offers a message.
  private static final int PATIENCE_S = 60;
  // The statuses give a gateway without --ledger the same outcomes. 408 is "not taken".
  private static final Map<String, Integer> STATUS =
      Map.of("acknowledged", 200, "rejected", 422, "conflict", 409, "not_sent", 408, "", 408);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The digest is the fingerprint. A void has no body. */
  private record Message(String from, String key, String deadline, String digest, byte[] body) {}

  /** The outcome is "" for "not taken". */
  private record Verdict(String outcome, byte... answer) {}

  private Payments() {}

  /** Runs the receiver or the payer. */
  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length == 3 && args[0].equals("receive")) {
      receive(args[1], Path.of(args[2]).toAbsolutePath());
    } else if (args.length > 3 && args[0].equals("pay")) {
      try {
        pay(args[1], args[2], List.of(args).subList(3, args.length));
      } catch (IOException | IllegalArgumentException error) {
        fail(error.toString());
      }
    } else {
      fail("Payments.java receive LISTEN LEDGER | pay GATEWAY ADDRESS FILE...");
    }
  }

  /** Its root, or null unless all is well formed, and a pacs of one of these numbers. */
  private static Element document(byte[] body, String... numbers) {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
    try {
      // A DOCTYPE could define entities.
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      Element root =
          factory.newDocumentBuilder().parse(new ByteArrayInputStream(body)).getDocumentElement();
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
    return IDS.stream()
        .allMatch(id -> List.of("", text(payment, id)).contains(text(entry, "Orgnl" + id)));
  }

  /** By the first entry that names no other payment, or else by the group's. */
  private static String statusOf(Element payment, Element report) {
    List<Element> groups = all(report, "OrgnlGrpInfAndSts");
    List<Element> ours = groups.stream().filter(it -> names(it, payment)).toList();
    Stream<String> found =
        all(report, "TxInfAndSts").stream()
            .filter(it -> !ours.isEmpty() || groups.isEmpty() || !text(it, "OrgnlMsgId").isEmpty())
            .filter(it -> names(it, payment))
            .map(it -> text(it, "TxSts"));
    return Stream.concat(found, ours.stream().map(it -> text(it, "GrpSts")))
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static String stamp(Instant time) {
    return new DateTimeFormatterBuilder().appendInstant(3).toFormatter().format(time);
  }

  /** A text in a reply. Java has JSON's escapes, but for the controls that XML forbids too. */
  private static String field(String json, String name) {
    var found = Pattern.compile("[{,]\"" + name + "\":\"(([^\"\\\\]|\\\\[^u])*+)\"").matcher(json);
    return found.find() ? found.group(1).translateEscapes() : "";
  }

  /** Repeats the request until its reply is final. The key makes that safe. */
  private static String send(String gateway, String to, String key, byte[] body)
      throws InterruptedException {
    URI base = URI.create("http://" + gateway + "/v1/");
    String target = "messages?to=" + URLEncoder.encode(to, UTF_8) + "&deadline=";
    Instant giveUp = Instant.now().plusSeconds(PATIENCE_S);
    var request =
        HttpRequest.newBuilder()
            .headers("Content-Type", "application/xml", "Idempotency-Key", key)
            .timeout(Duration.ofSeconds(PATIENCE_S + 10))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    for (String log = null; ; Thread.sleep(500)) {
      try {
        // Another log would not know the key. With this header it refuses the repeat.
        if (log == null) {
          var question = request.copy().uri(base.resolve("log")).GET().build();
          String said = CLIENT.send(question, BodyHandlers.ofString()).body();
          log = field(said, "log");
          if (log.isEmpty()) {
            return "the gateway names no log, so nothing was sent: " + said;
          }
        }
        // A restart of the gateway voids a try, and only a later deadline opens another.
        request.uri(base.resolve(target + stamp(Instant.now().plusSeconds(PATIENCE_S))));
        request.setHeader("Tessa-Log", log);
        var reply = CLIENT.send(request.build(), BodyHandlers.ofString());
        int status = reply.statusCode();
        if (status < 500 || status == 503 || Instant.now().isAfter(giveUp)) {
          return reply.body().strip();
        }
      } catch (IOException error) {
        if (Instant.now().isAfter(giveUp)) {
          return "unknown: " + error;
        }
      }
    }
  }

  private static void receive(String address, Path ledger) throws IOException {
    sync(Files.createDirectories(ledger).getParent());
    URI place = URI.create("http://" + address);
    // Otherwise an answer waits 40 ms behind its head.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // The gateway makes 1,024 POSTs at once.
    var server = HttpServer.create(new InetSocketAddress(place.getHost(), place.getPort()), 1024);
    server.createContext("/", exchange -> handle(exchange, ledger));
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
    System.out.println("ready");
  }

  private static void handle(HttpExchange exchange, Path ledger) throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      boolean isVoid = exchange.getRequestMethod().equals("DELETE");
      Verdict verdict =
          take(
              ledger,
              new Message(
                  headers.getFirst("Tessa-From"),
                  Objects.toString(headers.getFirst("Idempotency-Key"), ""),
                  headers.getFirst("Tessa-Deadline"),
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

  private static Path draft(Path folder, byte[] content) throws IOException {
    return sync(Files.write(folder.resolve(".draft"), content));
  }

  /** Books or voids. The entry is the payment, and its row the highest void and the fingerprint. */
  private static synchronized String decide(Path entry, Message message) throws IOException {
    Path folder = entry.getParent();
    Path row = folder.resolve("." + entry.getFileName());
    try (FileChannel lock = FileChannel.open(folder.resolve(".lock"), CREATE, WRITE)) {
      lock.lock();
      String[] fields = (Files.exists(row) ? Files.readString(row) : " ").split(" ", 2);
      if (!Files.exists(entry) && fields[0].compareTo(message.deadline) < 0) {
        fields = new String[] {message.body == null ? message.deadline : fields[0], message.digest};
        Files.move(draft(folder, String.join(" ", fields).getBytes(UTF_8)), row, ATOMIC_MOVE);
        if (message.body != null) {
          Path ready = draft(sync(folder), message.body);
          // A sender with no keys may be told that it has not come, once this time has passed.
          if (Instant.now().isAfter(Instant.parse(message.deadline))) {
            return "";
          }
          Files.move(ready, entry, ATOMIC_MOVE);
        }
      }
      sync(folder);
      if (!Files.exists(entry)) {
        return "not_sent";
      }
      boolean isOther = !fields[1].isEmpty() && !List.of("", fields[1]).contains(message.digest);
      isOther |= message.body != null && !Arrays.equals(Files.readAllBytes(entry), message.body);
      return isOther ? "conflict" : "acknowledged";
    }
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  /** The same bytes each time, since the gateway may ask again. */
  private static byte[] reportOn(Path entry) throws IOException {
    UUID id = UUID.nameUUIDFromBytes(entry.getFileName().toString().getBytes(UTF_8));
    var report = new StringBuilder("<Document xmlns=\"" + ISO + "pacs.002.001.10\">");
    report.append("<FIToFIPmtStsRpt><GrpHdr><MsgId>" + id.toString().replace("-", "") + "</MsgId>");
    report.append("<CreDtTm>" + stamp(Files.getLastModifiedTime(entry).toInstant()));
    report.append("</CreDtTm></GrpHdr>");
    Element payment = document(Files.readAllBytes(entry), "008", "009");
    for (Element transaction : all(payment, "CdtTrfTxInf")) {
      report.append("<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>" + escape(text(payment, "MsgId")));
      report.append("</OrgnlMsgId><OrgnlMsgNmId>");
      report.append(escape(payment.getNamespaceURI().substring(ISO.length())));
      report.append("</OrgnlMsgNmId></OrgnlGrpInf><OrgnlEndToEndId>");
      report.append(escape(text(transaction, "EndToEndId")));
      report.append("</OrgnlEndToEndId><TxSts>ACSC</TxSts></TxInfAndSts>");
    }
    return (report + "</FIToFIPmtStsRpt></Document>").getBytes(UTF_8);
  }

  private static Verdict take(Path ledger, Message message) throws IOException {
    boolean isVoid = message.body == null;
    // What can never be booked needs no row.
    if (!message.key.matches(KEY) || !isVoid && transactions(message.body).isEmpty()) {
      return new Verdict(isVoid ? "not_sent" : "rejected");
    }
    Path entry = ledger.resolve(message.from.split(",")[0] + " " + message.key);
    var bare = new Verdict(decide(entry, message));
    return bare.outcome.equals("acknowledged") ? new Verdict(bare.outcome, reportOn(entry)) : bare;
  }

  private static void pay(String gateway, String to, List<String> files)
      throws IOException, InterruptedException {
    Map<String, byte[]> bodies = new LinkedHashMap<>();
    for (String file : files) {
      String key = Path.of(file).getFileName().toString().replaceFirst("\\.[^.]*$", "");
      if (bodies.put(key, Files.readAllBytes(Path.of(file))) != null || !key.matches(KEY)) {
        fail("each file needs a name of its own, of up to 35 letters, digits and hyphens");
      }
      // Of several transactions, one answer might settle only some.
      if (transactions(bodies.get(key)).size() != 1) {
        fail(key + ": not a well-formed pacs.008 or 009 of one transaction; nothing was sent");
      }
    }
    List<String> unsettled = new ArrayList<>(bodies.keySet());
    for (String key : bodies.keySet()) {
      String reply = send(gateway, to, key, bodies.get(key));
      String answer = field(reply, "body");
      byte[] encoded = Base64.getDecoder().decode(field(reply, "base64"));
      Element report = document(answer.isEmpty() ? encoded : answer.getBytes(UTF_8), "002");
      Element payment = document(bodies.get(key), "008", "009");
      String status = report == null ? "" : statusOf(payment, report);
      if (!field(reply, "outcome").equals("acknowledged")) {
        System.err.println(key + ": " + reply);
      } else if (!List.of("ACSC", "ACCC", "RJCT").contains(status)) {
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

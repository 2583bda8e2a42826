import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/**
 * Sends and receives payments through {@code tessa gateway}, with the standard library alone.
 *
 * <p>GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. A file's
 * name, less its extension, is the payment's reference. The receiver books each reference once, so
 * the payer may send a payment again whatever became of it. A payment is a pacs.008 or a pacs.009,
 * and its answer a pacs.002. All else is refused. The payer keeps what it sends in
 * $HOME/.payments-sent, and sends no other payment to that member under the same reference.
 */
public final class Payments {
  private static final String USAGE =
      """
      java Payments.java receive GATEWAY LISTEN LEDGER
      java Payments.java pay GATEWAY LISTEN ADDRESS FILE...\
      """;
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z0-9-]{1,35}");
  private static final String PACS = "urn:iso:std:iso:20022:tech:xsd:pacs.";
  private static final String ANSWER =
      "<Document xmlns=\"" + PACS + "002.001.10\"><FIToFIPmtStsRpt>"
          + "<TxInfAndSts><OrgnlEndToEndId>%s</OrgnlEndToEndId><TxSts>ACSC</TxSts></TxInfAndSts>"
          + "</FIToFIPmtStsRpt></Document>";
  private static final Duration GIVE_UP = Duration.ofSeconds(60);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  // No message is handed over later than this after its deadline.
  private static final Duration LATENESS = Duration.ofSeconds(2);
  // The gateway makes this many POSTs at once.
  private static final int BACKLOG = 1024;

  private enum Outcome {
    ACKNOWLEDGED,
    NOT_SENT,
    UNKNOWN
  }

  private record Message(String sender, String reference, Instant deadline, byte[] body) {}

  private record Payment(byte[] body, BlockingQueue<byte[]> answers) {}

  /** Returns an HTTP status. Only a 2xx acknowledges the message. */
  private interface Taker {
    int take(Message message) throws IOException;
  }

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String gateway;

  private Payments(String gateway) {
    this.gateway = gateway;
  }

  /** Runs the receiver or the payer. */
  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length == 4 && args[0].equals("receive")) {
      new Payments(args[1]).receive(args[2], Path.of(args[3]));
    } else if (args.length > 4 && args[0].equals("pay")) {
      // The server's threads would keep the program alive.
      try {
        new Payments(args[1]).pay(args[2], args[3], List.of(args).subList(4, args.length));
        System.exit(0);
      } catch (IOException | CompletionException error) {
        fail(error.toString());
      }
    } else {
      fail(USAGE);
    }
  }

  /** Its root, if all of it is well formed and it is a pacs of one of these numbers. */
  private static Optional<Element> document(byte[] body, String... numbers) {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
    try {
      // A DOCTYPE could define entities.
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      Element root =
          factory.newDocumentBuilder().parse(new ByteArrayInputStream(body)).getDocumentElement();
      String namespace = String.valueOf(root.getNamespaceURI());
      boolean isOne = Stream.of(numbers).anyMatch(it -> namespace.startsWith(PACS + it + "."));
      return isOne ? Optional.of(root) : Optional.empty();
    } catch (SAXException | IOException notXml) {
      return Optional.empty();
    } catch (ParserConfigurationException error) {
      throw new IllegalStateException(error);
    }
  }

  /** Only a payment has any. Two members may use one reference, so only the document tells. */
  private static int transactions(byte[] body) {
    return document(body, "008", "009")
        .map(root -> root.getElementsByTagNameNS("*", "CdtTrfTxInf").getLength())
        .orElse(0);
  }

  /** What the elements of these names say, in a payment or an answer. */
  private static List<String> texts(byte[] body, String... names) {
    Element root = document(body, "002", "008", "009").orElseThrow();
    return Stream.of(names)
        .map(name -> root.getElementsByTagNameNS("*", name))
        .flatMap(nodes -> IntStream.range(0, nodes.getLength()).mapToObj(nodes::item))
        .map(node -> node.getTextContent().strip())
        .toList();
  }

  private static boolean hasStatus(byte[] answer, String... codes) {
    return Stream.of(codes).anyMatch(texts(answer, "GrpSts", "TxSts")::contains);
  }

  /** Whether it says settled or rejected, and not of another message with this reference. */
  private static boolean isFinal(byte[] answer, byte[] payment) {
    List<String> named = texts(answer, "OrgnlMsgId");
    boolean isOurs = named.isEmpty() || named.stream().anyMatch(texts(payment, "MsgId")::contains);
    return isOurs && hasStatus(answer, "ACSC", "ACCC", "RJCT");
  }

  private CompletableFuture<Outcome> send(String to, String reference, byte[] body) {
    // Unlike a timeout, this holds however long the request takes to reach the gateway.
    Instant deadline = Instant.now().plus(TIMEOUT);
    String query = "?to=" + URLEncoder.encode(to, StandardCharsets.UTF_8) + "&deadline=" + deadline;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + gateway + "/v1/messages" + query))
            .header("Content-Type", "application/xml")
            .header("Idempotency-Key", reference)
            .timeout(Duration.ofSeconds(10))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle((reply, error) -> outcome(reference, reply, error));
  }

  private static Outcome outcome(String reference, HttpResponse<String> reply, Throwable error) {
    if (reply != null && reply.statusCode() == 200) {
      return Outcome.ACKNOWLEDGED;
    }
    System.err.println(reference + ": " + (reply == null ? error : reply.body().strip()));
    // With no reply from the gateway, the message may have left.
    if (reply == null || reply.statusCode() == 504) {
      return Outcome.UNKNOWN;
    }
    if (reply.statusCode() != 503) {
      throw new IllegalArgumentException(reply.body());
    }
    return Outcome.NOT_SENT;
  }

  private static void listen(String address, Taker taker) throws IOException {
    URI place = URI.create("http://" + address);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(place.getHost(), place.getPort()), BACKLOG);
    server.createContext("/", exchange -> handle(exchange, taker));
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  private static void handle(HttpExchange exchange, Taker taker) throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      Message message =
          new Message(
              headers.getFirst("Tessa-From"),
              headers.getFirst("Idempotency-Key"),
              Instant.parse(headers.getFirst("Tessa-Deadline")),
              exchange.getRequestBody().readAllBytes());
      boolean isValid =
          message.reference() != null && REFERENCE.matcher(message.reference()).matches();
      exchange.sendResponseHeaders(isValid ? taker.take(message) : 400, -1);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  private static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folder.getParent());
      Files.createDirectory(folder);
      sync(folder.getParent());
    }
  }

  /** Makes the entry whole, unless another thread has. Returns whether that was in time. */
  private static boolean save(Path entry, Message payment) throws IOException {
    Path draft = Files.createTempFile(entry.getParent(), ".", "");
    try {
      Files.write(draft, payment.body(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      // Its sender may have given it up while it waited, in a socket or for the disk. So the check
      // comes last, just before the step that books it.
      if (Instant.now().isAfter(payment.deadline())) {
        return false;
      }
      Files.createLink(entry, draft);
      return true;
    } catch (FileAlreadyExistsException byAnotherThread) {
      return true;
    } finally {
      Files.delete(draft);
    }
  }

  /** Saves a payment durably, unless it has been saved before. Returns a status. */
  private static int book(Path entry, Message payment) throws IOException {
    // A repeat needs no room on the disk.
    if (Files.exists(entry)) {
      System.err.println(entry + " exists already");
    } else if (!save(entry, payment)) {
      return 408;
    }
    if (!Arrays.equals(Files.readAllBytes(entry), payment.body())) {
      return 409;
    }
    sync(entry.getParent());
    return 204;
  }

  private void receive(String address, Path ledger) throws IOException {
    createFolder(ledger.toAbsolutePath());
    listen(
        address,
        payment -> {
          if (transactions(payment.body()) == 0) {
            return 422;
          }
          String reference = payment.reference();
          int status = book(ledger.resolve(member(payment.sender()) + " " + reference), payment);
          if (status != 204) {
            return status;
          }
          byte[] answer = ANSWER.formatted(reference).getBytes(StandardCharsets.UTF_8);
          send(payment.sender(), reference, answer);
          return 204;
        });
    System.out.println("ready");
  }

  private void pay(String address, String to, List<String> files)
      throws IOException, InterruptedException {
    Map<String, Payment> payments = new LinkedHashMap<>();
    for (String file : files) {
      String reference = Path.of(file).getFileName().toString().replaceFirst("\\.[^.]*$", "");
      byte[] body = Files.readAllBytes(Path.of(file));
      Payment earlier = payments.put(reference, new Payment(body, new LinkedBlockingQueue<>()));
      if (earlier != null || !REFERENCE.matcher(reference).matches()) {
        fail("each file needs a name of its own, of up to 35 letters, digits and hyphens");
      }
      // Of several, one answer might settle only some.
      if (transactions(body) != 1) {
        String why = "not a well-formed pacs.008 or pacs.009 of one transaction";
        fail(reference + ": " + why + "; nothing was sent");
      }
    }
    try {
      reserve(to, payments);
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException error) {
      fail("cannot record a payment to " + to + ": " + error + "; nothing was sent");
    }
    listen(
        address,
        answer -> {
          // This program books nothing that it receives, so it must not acknowledge a payment.
          if (document(answer.body(), "002").isEmpty()) {
            return 422;
          }
          Payment payment = payments.get(answer.reference());
          if (payment == null || !memberNumbers(answer.sender()).equals(memberNumbers(to))) {
            return 404;
          }
          if (isFinal(answer.body(), payment.body())) {
            payment.answers().add(answer.body());
          }
          return 204;
        });
    List<String> rejected = new ArrayList<>();
    for (var entry : payments.entrySet()) {
      byte[] answer = settle(to, entry.getKey(), entry.getValue());
      System.out.println(entry.getKey() + ": " + new String(answer, StandardCharsets.UTF_8));
      if (hasStatus(answer, "RJCT")) {
        rejected.add(entry.getKey());
      }
    }
    if (!rejected.isEmpty()) {
      fail("rejected: " + String.join(" ", rejected));
    }
  }

  /** An answer may bear only the reference, so no two payments may share one, even in two runs. */
  private static void reserve(String to, Map<String, Payment> payments) throws IOException {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    Path sent = Path.of(home, ".payments-sent").toAbsolutePath();
    List<Long> member = memberNumbers(to);
    String prefix = member.get(0) + "-" + member.get(1) + " ";
    createFolder(sent);
    // Known references come first, so that a run which is refused uses up no new one.
    Map<Boolean, List<String>> byKnown =
        payments.keySet().stream()
            .collect(Collectors.partitioningBy(it -> Files.exists(sent.resolve(prefix + it))));
    for (boolean isKnown : List.of(true, false)) {
      for (String reference : byKnown.get(isKnown)) {
        Path entry = sent.resolve(prefix + reference);
        byte[] body = payments.get(reference).body();
        if (book(entry, new Message(to, reference, Instant.MAX, body)) != 204) {
          String why = "another payment has this reference, in " + entry;
          fail(reference + ": " + why + "; nothing was sent");
        }
      }
    }
  }

  /** Sends a payment until the receiver has acknowledged it, and its final answer has come. */
  private byte[] settle(String to, String reference, Payment payment)
      throws IOException, InterruptedException {
    Instant giveUp = Instant.now().plus(GIVE_UP);
    boolean isAcknowledged = false;
    while (Instant.now().isBefore(giveUp)) {
      isAcknowledged |= send(to, reference, payment.body()).join() == Outcome.ACKNOWLEDGED;
      // Until then, an answer may be that of an earlier payment with this reference.
      if (!isAcknowledged) {
        Thread.sleep(500);
        continue;
      }
      byte[] answer = payment.answers().poll(5, TimeUnit.SECONDS);
      if (answer != null) {
        return answer;
      }
    }
    Instant safe = Instant.now().plus(TIMEOUT).plus(LATENESS);
    throw new IOException(reference + ": no answer; after " + safe + ", ask the receiver about it");
  }

  private static String member(String address) {
    return address.split(",")[0];
  }

  /** An ISD-AS has many spellings, such as 1-ff00:0:20 and 1-FF00:0000:0020. */
  private static List<Long> memberNumbers(String address) {
    String[] parts = member(address).strip().split("-");
    long asn = 0;
    for (String group : parts[1].split(":")) {
      asn = asn << 16 | Long.parseLong(group, parts[1].contains(":") ? 16 : 10);
    }
    return List.of(Long.parseLong(parts[0]), asn);
  }

  private static void fail(String why) {
    System.err.println(why);
    System.exit(1);
  }
}

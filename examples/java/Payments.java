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
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Sends and receives payments through {@code tessa gateway}, with the standard library alone.
 *
 * <p>GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. A file's
 * name, less its extension, is the payment's reference. The receiver books each reference once, so
 * the payer may send a payment again whatever became of it. An answer is a pacs.002, and all else
 * is a payment.
 */
public final class Payments {
  private static final String USAGE =
      """
      java Payments.java receive GATEWAY LISTEN LEDGER
      java Payments.java pay GATEWAY LISTEN ADDRESS FILE...\
      """;
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z0-9-]{1,35}");
  private static final String PACS_002 = "urn:iso:std:iso:20022:tech:xsd:pacs.002.";
  private static final String ANSWER =
      "<Document xmlns=\"" + PACS_002 + "001.10\"><FIToFIPmtStsRpt>"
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

  private record Message(String sender, String reference, Instant deadline, byte[] body) {
    /** Two members may use one reference, so only the document tells. */
    boolean isAnswer() {
      XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
      factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
      try {
        XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(body));
        reader.nextTag();
        return reader.getName().getNamespaceURI().startsWith(PACS_002);
      } catch (XMLStreamException notXml) {
        return false;
      }
    }
  }

  private record Payment(Path file, BlockingQueue<byte[]> answers) {}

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

  /** Saves a payment whole and durably, unless it has been saved before. Returns a status. */
  private static int book(Path entry, Message payment) throws IOException {
    Path draft = Files.createTempFile(entry.getParent(), ".", "");
    try {
      Files.write(draft, payment.body(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      // Its sender may have given it up while it waited, in a socket or for the disk. So the check
      // comes last, just before the step that books it.
      if (Instant.now().isAfter(payment.deadline())) {
        return 408;
      }
      Files.createLink(entry, draft);
    } catch (FileAlreadyExistsException repeat) {
      System.err.println(entry.getFileName() + " is booked already");
      if (!Arrays.equals(Files.readAllBytes(entry), payment.body())) {
        return 409;
      }
    } finally {
      Files.delete(draft);
    }
    sync(entry.getParent());
    return 204;
  }

  private void receive(String address, Path ledger) throws IOException {
    createFolder(ledger.toAbsolutePath());
    listen(
        address,
        payment -> {
          if (payment.isAnswer()) {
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
      Payment earlier =
          payments.put(reference, new Payment(Path.of(file), new LinkedBlockingQueue<>()));
      if (earlier != null || !REFERENCE.matcher(reference).matches()) {
        fail("each file needs a name of its own, of up to 35 letters, digits and hyphens");
      }
    }
    listen(
        address,
        answer -> {
          // This program keeps no ledger, so it must not acknowledge a payment.
          if (!answer.isAnswer()) {
            return 422;
          }
          Payment payment = payments.get(answer.reference());
          if (payment == null || !member(answer.sender()).equals(member(to))) {
            return 404;
          }
          payment.answers().add(answer.body());
          return 204;
        });
    for (var entry : payments.entrySet()) {
      System.out.println(entry.getKey() + ": " + settle(to, entry.getKey(), entry.getValue()));
    }
  }

  /** Sends a payment until its answer comes. */
  private String settle(String to, String reference, Payment payment)
      throws IOException, InterruptedException {
    Instant giveUp = Instant.now().plus(GIVE_UP);
    while (Instant.now().isBefore(giveUp)) {
      Outcome outcome = send(to, reference, Files.readAllBytes(payment.file())).join();
      long waitMs = outcome == Outcome.ACKNOWLEDGED ? 5000 : 500;
      byte[] answer = payment.answers().poll(waitMs, TimeUnit.MILLISECONDS);
      if (answer != null) {
        return new String(answer, StandardCharsets.UTF_8);
      }
    }
    Instant safe = Instant.now().plus(TIMEOUT).plus(LATENESS);
    throw new IOException(reference + ": no answer; after " + safe + ", ask the receiver about it");
  }

  private static String member(String address) {
    return address.split(",")[0];
  }

  private static void fail(String why) {
    System.err.println(why);
    System.exit(1);
  }
}

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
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

/**
 * Sends and receives payments through {@code tessa gateway}, with the standard library alone.
 *
 * <p>GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. A file's
 * name, less its extension, is the payment's reference. The receiver books each reference once, so
 * the payer may send a payment again whatever became of it.
 */
public final class Payments {
  private static final String USAGE =
      """
      java Payments.java receive GATEWAY LISTEN LEDGER
      java Payments.java pay GATEWAY LISTEN ADDRESS FILE...\
      """;
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z0-9-]{1,35}");
  private static final String ANSWER =
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"><FIToFIPmtStsRpt>"
          + "<TxInfAndSts><OrgnlEndToEndId>%s</OrgnlEndToEndId><TxSts>ACSC</TxSts></TxInfAndSts>"
          + "</FIToFIPmtStsRpt></Document>";
  private static final Duration GIVE_UP = Duration.ofSeconds(60);

  private enum Outcome {
    ACKNOWLEDGED,
    NOT_SENT,
    UNKNOWN
  }

  private record Message(String sender, String reference, Instant deadline, byte[] body) {}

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
    String query = "?to=" + URLEncoder.encode(to, StandardCharsets.UTF_8);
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
        HttpServer.create(new InetSocketAddress(place.getHost(), place.getPort()), 0);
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

  /** Saves a payment whole and durably, unless it has been saved before. */
  private static void book(Path entry, byte[] body) throws IOException {
    Path draft = Files.createTempFile(entry.getParent(), ".", "");
    try {
      Files.write(draft, body, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.createLink(entry, draft);
    } catch (FileAlreadyExistsException repeat) {
      System.err.println(entry.getFileName() + " is booked already");
    } finally {
      Files.delete(draft);
    }
    try (FileChannel folder = FileChannel.open(entry.getParent())) {
      folder.force(true);
    }
  }

  private void receive(String address, Path ledger) throws IOException {
    Files.createDirectories(ledger);
    listen(
        address,
        payment -> {
          // It may have waited in this program's own socket until its sender gave it up.
          if (Instant.now().isAfter(payment.deadline())) {
            return 408;
          }
          String reference = payment.reference();
          book(ledger.resolve(member(payment.sender()) + " " + reference), payment.body());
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
    throw new IOException(reference + ": no answer; ask the receiver whether it has the payment");
  }

  private static String member(String address) {
    return address.split(",")[0];
  }

  private static void fail(String why) {
    System.err.println(why);
    System.exit(1);
  }
}

"""An application answers 202 on the head, and streams its reply while it reads a body of 1 MiB in 3 s.

A 200 means that the application has the whole body (M1, G1). But the gateway acknowledges and closes as
soon as the application's kernel has it, though the reply is still under way (`conclude` and `finish` in
http/application.rs). The application's next write fails, which ends its handler with the body half read.
Control: the application writes nothing more until it has read all.
"""

import time

from harness import CONTROL, Application, Gateway, main, need, wait_for

SIZE = 1 << 20


class Streaming(Application):
    def serve(self, connection, stream, delivery):
        try:
            connection.sendall(b"HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n")
            while len(delivery.body) < SIZE and (more := stream.read(8192)):
                delivery.body += more
                if not CONTROL:
                    connection.sendall(b"3\r\nok\n\r\n")
                time.sleep(0.025)
            connection.sendall(b"0\r\n\r\n")
        finally:
            delivery.has_ended = True


def check():
    application = Streaming()
    reply = Gateway("alice").post(Gateway("bob", application), "batch", bytes(SIZE), timeout=20)
    delivery = application.got("batch")
    need(delivery and wait_for(lambda: delivery.has_ended, 25), "the application did not end")
    words = f"the sender got {reply}, and the application read {len(delivery.body)} of {SIZE} bytes"
    return reply.status == 200 and len(delivery.body) < SIZE, words


main(check)

"""Lets the hosts of a run meet before it, at the first of them, to compare clocks and notes."""

import argparse
import json
import random
import socket
import sys
import threading
import time

PORT = 9990
# How long the first host may take over an answer, beyond the time that it waits for the others.
ANSWER_S = 15
CLOCK_READINGS = 20


def arguments(description):
    """A parser that already knows the hosts file and this host's place in it."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("hosts", type=read_hosts, help="the hosts file")
    parser.add_argument("index", type=int, help="this host's place in it, from 0")
    parser.add_argument("--patience", type=float, default=45, help="seconds after which a host is left out")
    return parser


def read_hosts(path: str) -> list[str]:
    """The `NAME[:PORT]` of each line."""
    with open(path) as file:
        lines = (line.partition("#")[0].split() for line in file)
        return [words[0] for words in lines if words]


def address(host: str) -> str:
    return socket.gethostbyname(host.partition(":")[0])


class Rendezvous:
    """One host's connection to the rendezvous server, which the first host also runs."""

    def __init__(self, hosts, index, patience_s):
        self.index = index
        self.server = Server(len(hosts), patience_s) if index == 0 else None
        self.stream = connect(address(hosts[0]), patience_s).makefile("rw")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stream.close()
        if self.server:
            self.server.drain()

    def ask(self, question):
        print(json.dumps(question), file=self.stream, flush=True)
        return json.loads(self.stream.readline() or sys.exit("the first host has gone"))

    def clock_lag_s(self):
        """How far this clock is behind the first host's, by the quickest of several round trips."""
        readings = []
        for _ in range(CLOCK_READINGS):
            time.sleep(random.uniform(0, 0.05))
            asked, theirs, answered = time.time(), self.ask(None), time.time()
            readings.append((answered - asked, theirs - (asked + answered) / 2))
        return min(readings)[1]

    def share(self, topic, note):
        """Waits for every host's note on `topic`. All get the same notes, by index."""
        return dict(self.ask([topic, self.index, note]))


class Server:
    """The first host's side: it tells the time, and passes the notes round."""

    def __init__(self, count, patience_s):
        self.patience_s = patience_s
        self.count, self.notes, self.closed, self.clients = count, {}, {}, []
        self.change = threading.Condition()
        self.listener = socket.create_server(("", PORT), backlog=count)
        threading.Thread(target=self.admit, daemon=True).start()

    def admit(self):
        while True:
            try:
                line = self.listener.accept()[0].makefile("rw")
            except OSError:
                return
            client = threading.Thread(target=self.serve, args=[line], daemon=True)
            client.start()
            self.clients.append(client)

    def serve(self, line):
        for question in map(json.loads, line):
            answer = self.collect(*question) if question else time.time()
            print(json.dumps(answer), file=line, flush=True)

    def collect(self, topic, index, note):
        with self.change:
            notes = self.notes.setdefault(topic, {})
            notes[index] = note
            if len(notes) < self.count:
                self.change.wait_for(lambda: topic in self.closed, self.patience_s)
            if topic not in self.closed:
                if not self.closed:
                    # Or a host that has gone on to its next meeting would walk into this one.
                    self.listener.shutdown(socket.SHUT_RDWR)
                self.closed[topic], self.count = sorted(notes.items()), len(notes)
                self.change.notify_all()
            return self.closed[topic]

    def drain(self):
        """Stays until the last answers have been read."""
        give_up = time.monotonic() + 3
        for client in self.clients:
            client.join(max(0, give_up - time.monotonic()))


def connect(first, patience_s):
    give_up = time.monotonic() + patience_s
    while time.monotonic() < give_up:
        try:
            return socket.create_connection((first, PORT), timeout=patience_s + ANSWER_S)
        except OSError:
            time.sleep(0.2)
    sys.exit(f"the first host does not answer on {first}:{PORT}")

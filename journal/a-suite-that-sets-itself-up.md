# A test suite that sets itself up, and a quick form of it

**Problem.** On a fresh machine `./test` skipped 9 of its 24 steps, the archive and the second implementation among them, and nearly always for want of a
package that needs no root. The whole took about 20 minutes on 32 cores, so there was nothing that a contributor would run before a commit.

- **It installs what it can.** Python's tools go into an environment in `target/tools`, which is made *before* looking for modules, because it hides the system's.
  `./test quick` installs only its own few, since `cargo-deny` takes minutes to build.
- **A test asks for a system package just before the part that needs it.** Without Chromium, the light client is still run against a devnet, and only the page is skipped.
- **`quick` goes by suite, and leaves out a few tests by name.** Leaving out whole crates would change Cargo's features, and so compile everything twice. Marking slow tests
  `#[ignore]` would drop them from a plain `cargo test`. Three tests that go through an hour of slots took 244 s of the store's time, and the protocol's 119 stories 5 s.

*Real*, on three cores of a busy machine, with a warm build: `./test quick` takes 41 to 58 s. In its first three runs it found two lints and two broken tests on the main branch,
and one test that held only where a full socket buffer can be read in 2 ms.

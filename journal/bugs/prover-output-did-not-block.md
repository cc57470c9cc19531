# A prover with an event loop lost most of its children

**Found by** a tester of the clients.

**How it showed.** A prover made its input non-blocking, as `asyncio` does, and wrote with plain `printf`. Of 20,000 children 829 to 5,871 ran, and the job was `done`.

**Cause.** Its input and output were one socket, and so shared that flag. Once the socket was full its writes failed, which C and `python -u` do not tell.

**Fix.** They are two sockets.

**Test.** `provers::a_provers_output_blocks_though_it_has_made_its_input_non_blocking`.

**Cost.** A descriptor more for each prover. One that wrote to descriptor 0, or read from 1, no longer works.

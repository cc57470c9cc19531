# Three small ones in provers

**Found by** a tester of the clients.

| how it showed | cause | fix | test |
|---|---|---|---|
| A result of 128 to 256 levels failed its job. | The reader of JSON has a limit of its own. | The levels are counted first, against ours. | `a_result_may_be_as_deep_as_in_any_language` |
| A prover that wrote 1,000 `put`s before it read an answer hung for ever. | Each side waited to write, since the socket holds only some 280 short answers. | The worker keeps up to 64 MiB of answers while it hears more. | `provers::a_prover_may_ask_many_questions_before_it_reads_an_answer` |
| An empty folder of a shipped program did not arrive. | Only files were listed. | A name that ends in a slash is a folder. | `a_folder_without_files_arrives` |

**Cost.** A program with such a folder has another digest than before. See also [a prover that asks on beyond that](prover-asked-without-reading.md).

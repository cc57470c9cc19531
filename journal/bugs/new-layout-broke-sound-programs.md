# The new layout of a copy broke four sound programs

**Found by** a model that tested the clients after [programs got whole paths](../one-way-in.md), by comparing with bb87b84a.

| how it showed | cause | fix |
|---|---|---|
| A package in a zip file had no modules, and the job was `done` without a proof. | The finder for placeholders took every path that `lstat` does not know, and so those inside an archive. | It takes only folders. |
| With `..` on `sys.path`, `import networkx` or a child process failed the task. | Whoever lists that folder used a placeholder, and only our own imports avoided that. | A folder above a program may be listed if each entry is what it seems: no link stands for it, and it is none itself. Beside a folder that is too large to outline, the task still fails. |
| `data=["problems/hard"]` was not found if `problems` is a link. | It travelled only under its real path. | The links on its way travel too. |
| A prover in a folder with 43 Cyrillic letters never ran. | Each byte is spelt as three, which passed 255. | Such a name is cut, and ends in a digest. |

**Test.** `test_a_package_in_a_zip_file_beside_it_has_its_modules`, `test_it_may_have_the_folder_above_it_on_its_path`, `data_is_found_by_the_link_through_which_it_was_named` and `a_provers_folder_may_have_a_long_name_in_any_alphabet`.

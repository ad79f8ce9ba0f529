# A merge revealed a password

**Found by** a model that tested 00381d8b.

**Symptom.** `{password: x,hunter2}` in a merge gave the error `unknown field "hunter2"`. And after a merge had replaced a password, `config show` printed
a comment that repeated the old one.

**Cause.** The merge has its own check of field names, which lacked the decoder's rule for a key without a value inside braces. The output hides a comment
only if it has a password of that same text.

**Fix.** Both checks call `mayEndPassword`. A commit, merged or whole, that removes a password also redacts the comments that repeat it in the stored text.
No output had shown them, so nothing visible is lost. Remembering former passwords for the output was the alternative, and would have stored more secrets.

A reviewing model then showed that the removal of a password revealed the comment at the end of its line. A merge that names a password now redacts those first.

**Open.** If the operator's own file keeps a former password in a comment, the next commit of that file stores and shows it, since the router no longer knows that word.

**Tests.** `TestRemovalOfPasswordKeepsLineCommentRedacted`, `TestMergeErrorOmitsPassword`, `TestMergeOfPasswordKeepsCommentRedacted`.

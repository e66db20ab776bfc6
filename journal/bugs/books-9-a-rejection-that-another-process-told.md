# books-9: a running Java outbox paid what its folder had called rejected

**Found** by the attack on books from outside.

**How it showed.** The command told a rejection through a folder that a Java program was using too. The members accepted a loss, and the program then paid that key.

**Cause.** Java read the file of told answers once in a process's life. Its copy had never had the lost entry, so it saw no sign of the loss either.

**Fix.** Each search looks at that file's size, and reads what has been added. To read it in each new epoch would not do, since payments can land between a loss and its epoch. A new epoch does make the notes due.

**Test.** `BookTest.anUndoneRejectionThatAnotherProcessToldThroughTheSameFolderIsNotedAgain`.

**Cost.** A few system calls for each payment. The [figures](../the-gateway-on-books.md#figures) are from before.

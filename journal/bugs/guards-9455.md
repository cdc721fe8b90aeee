# guards-9455: a mistyped `need` put a function's arguments in the public history

`need --timeout 1h publish "$PASSWORD"` gave 2, and every user could read the password.

**Found by** an independent test of the guards between users.

**Cause.** A misused need recorded all its words, and only a first word was known for a function.

**Fix.** Its words end at the first that names a function.

**Test.** `mistyped-need-keeps-a-functions-arguments-out-of-the-history`.

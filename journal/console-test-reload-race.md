# A console test failed now and then with an aborted navigation

A run of CI failed in `openSession` with `net::ERR_ABORTED`. Two earlier repairs had only exchanged a reload and a second navigation.

The driver cleared the token while the console was running. By the code, its next poll then gets 401, and it reloads itself during the driver's own navigation. The driver now clears the storage on an empty page of the same origin.
The race was not reproduced on purpose.

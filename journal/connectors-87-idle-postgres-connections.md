# connectors-87: idle PostgreSQL emitters hold all connections

An independent test of the connectors ran 26 emitters. They kept 97 idle connections, and about 700 rows were undelivered after 35 s. Each emitter keeps four connections while idle.

It is open, and no fix was tried.

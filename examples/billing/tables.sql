CREATE TABLE intervals (
  meter text,
  "intervalStart" timestamptz,
  "intervalEnd" timestamptz NOT NULL,
  wh bigint NOT NULL,
  estimated boolean NOT NULL,
  version bigint NOT NULL,
  change bigint NOT NULL,
  _id text NOT NULL,
  PRIMARY KEY (meter, "intervalStart")
);

CREATE TABLE daily (
  meter text,
  "windowStart" timestamptz,
  "windowEnd" timestamptz NOT NULL,
  wh bigint NOT NULL,
  partial boolean NOT NULL,
  version bigint NOT NULL,
  _id text NOT NULL,
  PRIMARY KEY (meter, "windowStart")
);

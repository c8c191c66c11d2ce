# One request scheduler

In 0.2.0, each SDK spread its timeouts and retries over three modules, and the two followed different rules.

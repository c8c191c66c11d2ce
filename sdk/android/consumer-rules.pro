# engine.c finds these by name.
-keep class splitrank.Engine { *; }

"""A model of etcd, with its command line, its log files and the part of its API that SplitRank uses."""

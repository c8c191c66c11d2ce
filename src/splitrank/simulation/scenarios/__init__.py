"""Random scenarios of faults and operator commands in virtual time, one for each seed."""

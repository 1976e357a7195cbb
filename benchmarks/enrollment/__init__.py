"""CPU time, memory and message sizes of the audits, beside their roofline."""

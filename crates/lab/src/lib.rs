//! Whole networks on one or many machines: launch, load, faults, report and simulation.

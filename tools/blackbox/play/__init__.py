"""What happens to the cluster: load, drills and random faults."""

#pragma once

#include "protocol/io/disk_places.h"
#include "protocol/io/raw_disk.h"
#include "protocol/roster/roster.h"

namespace tenure {

// From a majority, and any other disk that keeps up.
Task<AddressBook> read_addresses(Disks& disks);
// Writes that part of the book to every disk that this host uses, even one that is out: a host with
// an old list may reach no other. Returns whether a majority has it.
Task<bool> write_addresses(Disks& disks, AddressBook book, Range part);
// Above every version in the book.
Generation next_version(Roster& roster, const AddressBook& book);

// Tells every host where that place's next disk is. Call it before any host can miss that disk.
// `fresh` gets the book too, and need not have its header yet.
Task<bool> publish_address(Disks& disks, Roster& roster, RawDisk& fresh, size_t place);

// Whether this member is one of the few that look after the book and the retired disks.
bool is_a_caretaker(const Roster& roster, HostId own_id);
// For a member. Gives the book back to a disk that was repaired, restored, damaged or down.
Task<> keep_mending_addresses(Disks& disks, Roster& roster, HostId own_id);

// For a member. Their LUNs can then be unmapped.
Task<> keep_closing_disks_that_left(Disks& disks, DiskPlaces& places);

// Has `places` follow the book for as long as this host lacks a disk that may have moved. It reads
// nothing in a cluster that has never had a disk replaced. `roster` is unset until the host
// has found its cluster.
Task<> keep_following(Disks& disks, const std::optional<Roster>& roster, DiskPlaces& places,
                      std::function<bool()> has_joined);

}  // namespace tenure

#pragma once

// A guest that writes a part of a LUN shares the LUN's identity lease, and so does one that writes
// all of it as <shareable/>, or reads it. The first must run beside neither of the others. So each
// kind also shares a mark of its own, and then makes sure that nobody has the other kind's. Of two
// that start at once, the later to get its mark sees the other's.

#include <chrono>
#include <string>
#include <vector>

#include "tenure/proxy.h"

namespace tenure::libvirt {

// For an identity lease: the mark of those that have a part to themselves, of its sharers, and of
// its readers.
std::string mark_of_parts(const std::string& lease);
std::string mark_of_sharers(const std::string& lease);
std::string mark_of_readers(const std::string& lease);
bool is_mark(const std::string& lease);

// Call it once the process has the mark. It waits for the other kind's writes to end.
Expected<> check_no_overlap(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait);
// The same for one mark, which this process does not have.
Expected<> check_nobody_has(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait);

}  // namespace tenure::libvirt

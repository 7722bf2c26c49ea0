#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/guests/guest_report.h"

namespace tenure::cli {

// "9 guests: 7 run, 2 are down; 1 would stay down if its host died"
std::string sum_up_guests(const GuestReport& report);
// "stays down: it has no definition", safe for a terminal.
std::string describe_restart(const Guest& guest);
// The headings, and a line for each guest. They are safe for a terminal, and have no newlines.
// A narrow table leaves out the memory and the priority.
std::vector<std::string> guest_table(std::span<const Guest* const> guests, bool is_narrow = false);
// One object on one line. Its counts are of the whole report, and its list has only those guests.
std::string guests_as_json(const GuestReport& report, std::span<const Guest* const> guests);

}  // namespace tenure::cli

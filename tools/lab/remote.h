#pragma once

// The commands that talk to a running `tenure-lab up`, whose output folder is `out`. They throw
// if the lab is not there, or refuses.

#include <filesystem>
#include <string>
#include <vector>

namespace tenure::lab {

// Prints the event's line number and time, once it is in force.
void do_event(const std::filesystem::path& out, const std::string& event);
void print_status(const std::filesystem::path& out);
void print_history(const std::filesystem::path& out);

// Runs a command on a host: it and all that it starts freeze and die with that host. Returns its
// exit code, once they have all ended.
int run_on_host(const std::filesystem::path& out, uint32_t host, std::vector<std::string> command);

}  // namespace tenure::lab

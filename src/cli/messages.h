#pragma once

// What the command line says, to people or with --json to programs, and how it exits.

#include <span>
#include <string>
#include <string_view>

#include "tenure/types.h"

namespace tenure::cli {

enum ExitCode {
  kOk = 0,
  kFailed = 1,
  kRefused = 2,
  kDraining = 3,
  kUnavailable = 69,
  kBusy = 75,
  kOutdated = 76,
  kCannotExecute = 126,
  kNotFound = 127,
};

constexpr std::string_view kNameTheDisks = "name the disks, here or in the configuration file";

void speak_json();
bool speaks_json();

// These write a line to stderr.
void say(std::string_view message);
void say_progress(std::string_view message);
void say_waiting(const Error& obstacle);
void say_granted(std::span<const LeaseRequest> leases, std::span<const uint64_t> generations);
void say_offered(std::span<const LeaseRequest> leases, std::span<const uint64_t> generations);
void say_losing(const Loss& loss);
// Says what is wrong, and returns its exit code.
int report(const Error& error);

// Writes to stdout at once. If it cannot, it says why and returns false.
bool print(std::string_view text);
// Prints what has been done, and returns the exit code.
int conclude(std::string_view message);

}  // namespace tenure::cli

#include "cli/disk_changes.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <filesystem>
#include <future>
#include <map>
#include <set>

#include "base/in_quotes.h"
#include "cli/ask_daemon.h"
#include "protocol/core/drain_wording.h"
#include "tenure/client.h"

namespace tenure::cli {
namespace {

constexpr std::chrono::seconds kLookEvery{1};
constexpr const char* kVacatedHelp =
    "No image is left on the old array, or the new LUN is on that same array";

using Words = std::vector<std::string>;

tl::unexpected<Error> refuse(std::string why) {
  return tl::unexpected(Error{ErrorCode::kRefused, std::move(why)});
}

std::optional<uint32_t> number_in(const std::string& word) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  return error == std::errc() && end == word.data() + word.size() ? std::optional(number)
                                                                  : std::nullopt;
}

// A disk's number, or its address on this host.
Expected<uint32_t> place_of(const std::string& socket, const std::string& word) {
  if (const std::optional<uint32_t> number = number_in(word)) return *number;
  if (!check_disk_address(word))
    return refuse(in_quotes(word) + " is not a whole number in decimal digits, or an address");
  return ask_for_hosts(socket).and_then([&](const Status& status) -> Expected<uint32_t> {
    for (uint32_t place = 0; place < status.disks.size(); ++place) {
      std::error_code ignored;
      const std::string& address = status.disks[place].address;
      if (address == word || std::filesystem::equivalent(address, word, ignored)) return place;
    }
    return refuse(
        in_quotes(word) +
        " is none of this host's disks: see `tenure status`. New disks are added two at a time");
  });
}

// Every host opens it by these very words.
Expected<> check_new(const std::string& address) {
  const Result<> sound = check_disk_address(address);
  return sound ? Expected<>() : refuse(fmt::format("{} {}", in_quotes(address), sound.error()));
}

Expected<> with_progress(const std::string& socket,
                         const std::function<Expected<>(Client&&)>& command) {
  std::future<Expected<>> outcome =
      std::async(std::launch::async, [&] { return Client::connect(socket).and_then(command); });
  std::set<std::string> last;
  while (outcome.wait_for(kLookEvery) != std::future_status::ready) {
    // Two disks that come or go together wait for the same thing.
    std::map<std::string, DiskSet> waits;
    const std::vector<Status::Disk> disks = ask_for_hosts(socket).value_or(Status()).disks;
    for (size_t place = 0; place < disks.size(); ++place) {
      if (!disks[place].progress.empty()) waits[disks[place].progress].set(place);
    }
    std::set<std::string> lines;
    for (const auto& [progress, places] : waits) {
      const std::string& line = *lines.insert(list_disks(places) + ": " + progress).first;
      if (!last.contains(line)) say_progress(line);
    }
    if (!lines.empty()) last = std::move(lines);
  }
  return outcome.get();
}

Expected<std::string> vote_out(const std::string& socket, uint32_t disk, bool keep_out) {
  const auto remove = [&](Client&& client) { return client.remove_disk(disk, keep_out); };
  return with_progress(socket, remove).map([&] {
    const std::vector<Status::Disk> seen = ask_for_hosts(socket).value_or(Status()).disks;
    return disk < seen.size() && !votes(seen[disk]) ? describe_vote(seen[disk], disk)
                                                    : fmt::format("Disk {} is voted out", disk);
  });
}

Expected<std::string> vote_in(const std::string& socket, uint32_t disk) {
  const auto add = [&](Client&& client) { return client.add_disk(disk); };
  return with_progress(socket, add).map([&] { return fmt::format("Disk {} votes", disk); });
}

Expected<> change(const std::string& socket, const Words& leaving, const Words& joining,
                  bool vacated) {
  for (const std::string& address : joining) {
    if (Expected<> sound = check_new(address); !sound) return sound;
  }
  std::vector<uint32_t> places;
  for (const std::string& word : leaving) {
    const Expected<uint32_t> place = place_of(socket, word);
    if (!place) return tl::unexpected(place.error());
    places.push_back(*place);
  }
  return with_progress(
      socket, [&](Client&& client) { return client.change_disks(places, joining, vacated); });
}

void add_removal(CLI::App& disk, Invocation& invocation) {
  CLI::App& command =
      *disk.add_subcommand("remove", "Vote a disk out, or take two away, with guests running");
  struct Arguments {
    Words disks;
    bool keep_out = false;
    bool vacated = false;
  };
  const auto given = std::make_shared<Arguments>();
  command.add_option("DISK", given->disks, "Its number or address")->required()->expected(1, 2);
  show_operands(command, "DISK [DISK]");
  command.add_flag("--keep-out", given->keep_out, "Do not vote one back in when its array returns");
  command.add_flag("--vacated", given->vacated, "No image is left on the arrays of the two");
  command.footer(
      "One disk is voted out, and keeps its place. A restart of another array then holds up\n"
      "grants only briefly. Leases with images on its array still wait for that to drain. A disk\n"
      "that some host still uses stays out until `tenure disk add`. With three disks, every host\n"
      "is reset if another fails while this one is out.\n"
      "Two of five leave for good, and the others keep their numbers.\n\n"
      "Examples:\n  tenure disk remove 2\n  tenure disk remove 0 1\n\n"
      "Exit status: 0 done, 2 some host needs a disk, another is out or an image may be on the\n"
      "arrays, 69 it failed or there is no majority, 75 another command is changing the disks.");
  with_chore(command, invocation, [given](const std::string& socket) -> Expected<std::string> {
    const Words& disks = given->disks;
    if (disks.size() == 1 ? given->vacated : given->keep_out)
      return refuse("--keep-out is for one disk, and --vacated for two");
    if (disks.size() == 1) {
      return place_of(socket, disks[0]).and_then([&](uint32_t place) {
        return vote_out(socket, place, given->keep_out);
      });
    }
    return change(socket, disks, {}, given->vacated).map([] {
      return std::string(
          "The two disks have left. Hosts close them within two fence times. Then unmap them.");
    });
  });
}

void add_addition(CLI::App& disk, Invocation& invocation) {
  CLI::App& command =
      *disk.add_subcommand("add", "Vote a disk back in, or add two new ones, with guests running");
  const auto words = std::make_shared<Words>();
  command.add_option("DISK", *words, "Its number or address, or two blank disks' addresses")
      ->required()
      ->expected(1, 2);
  show_operands(command, "DISK [DISK]");
  command.footer(
      "New disks get the lowest free numbers, and every host finds them by itself.\n\n"
      "Examples:\n  tenure disk add 2\n  tenure disk add /dev/mapper/array-d "
      "/dev/mapper/array-e\n\n"
      "Exit status: 0 done, 2 a disk has data or does not work for some host, 69 it failed or\n"
      "there is no majority, 75 another command is changing the disks.");
  with_chore(command, invocation, [words](const std::string& socket) -> Expected<std::string> {
    if (words->size() == 1)
      return place_of(socket, words->front()).and_then(std::bind_front(vote_in, socket));
    return change(socket, {}, *words, false).map([] {
      return std::string("Every host now uses the two new disks, and they vote.");
    });
  });
}

void add_replacement(CLI::App& disk, Invocation& invocation) {
  CLI::App& command =
      *disk.add_subcommand("replace", "Move to a disk at another address, with guests running");
  struct Arguments {
    std::string old;
    std::string fresh;
    bool vacated = false;
  };
  const auto given = std::make_shared<Arguments>();
  command.add_option("OLD", given->old, "The disk's number or address")->required();
  command.add_option("NEW", given->fresh, "A blank disk, by an address that every host can use")
      ->required();
  // As for `disk repair`.
  command.add_flag("--vacated", given->vacated, kVacatedHelp);
  command.footer(
      "The old disk may work or be dead, and never counts again. Hosts find the new one by\n"
      "themselves. Takeovers then wait for the new array, and not for the old.\n"
      "With three disks, every host is reset if another fails meanwhile.\n\n"
      "Example:\n  tenure disk replace 2 /dev/mapper/array-d\n\n"
      "Exit status: 0 done, 2 NEW has data, some host needs OLD or an image may be on its array,\n"
      "69 it failed or some host cannot use NEW, 75 another command is changing the disks.");
  with_chore(command, invocation, [given](const std::string& socket) {
    return change(socket, {given->old}, {given->fresh}, given->vacated).map([&] {
      return fmt::format("Every host now uses {}, and it votes. Unmap the old disk.", given->fresh);
    });
  });
}

}  // namespace

void add_disk_changes(CLI::App& disk, Invocation& invocation) {
  add_removal(disk, invocation);
  add_addition(disk, invocation);
  add_replacement(disk, invocation);
}

}  // namespace tenure::cli

// `tenure run` and `tenure elect`: their options.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/labels.h"
#include "cli/command.h"
#include "cli/observe.h"
#include "cli/run/job.h"
#include "cli/run/service_commands.h"
#include "config/option.h"

namespace tenure::cli {
namespace {

using std::chrono::microseconds;

void add_job_options(CLI::App& command, const std::string& wait) {
  command.add_option("-w,--wait", "How long to keep trying, or \"forever\"")
      ->type_name("SECONDS")
      ->default_str(wait);
  command
      .add_option("--offer", "If the command succeeds, await a --take this long, or \"forever\"")
      ->type_name("SECONDS");
  command.add_option("--take", "Take over an offer: its generations, one for each name")
      ->type_name("N[,N...]");
  command.add_option("--notice", "Send the command SIGTERM this long before the host expires")
      ->type_name("SECONDS");
  command
      .add_option("--image-disk",
                  "A disk that the command writes to (default: an image's, or all). Repeatable")
      ->check(CLI::IsMember({"0", "1", "2", "3", "4", "none"}))
      ->option_text("{0,1,2,3,4,none}")
      ->delimiter(',')
      ->take_all();
  // Lets a command such as `ssh` or `docker run` be run; no other gain was measured. Off, because
  // the service can go on writing after the lease has moved. Give it if the work ends with the
  // command, or writes to no image. See journal/bugs/N4.md.
  command.add_flag("--allow-service")
      ->description("Run even a command that asks a service, whose work no lease covers");
  // Off, because the volumes of the hosts' own group would be overwritten. See
  // journal/bugs/R563.md.
  command.add_flag("--nested-lvm")
      ->description("Hold even a LUN with a shared volume group's label, which its guest wrote");
}

std::optional<microseconds> time_of(const CLI::App& command, const std::string& option) {
  const auto text = command.get_option(option)->as<std::string>();
  if (command.count(option) == 0 && text.empty()) return std::nullopt;
  return text == "forever" && option != "--notice" ? kWaitForever : parse_seconds(option, text);
}

ImageDisks image_disks_of(const CLI::App& command) {
  const auto& words = command.get_option("--image-disk")->results();
  if (words.empty()) return std::nullopt;
  std::vector<uint32_t> disks;
  for (const std::string& word : words) {
    if (word != "none") disks.push_back(std::stoul(word));
  }
  return disks;
}

// `--image-disk 0 1` would take a lease called "1", and leave disk 1 undrained at a takeover.
void refuse_spaced_disks(const std::vector<std::string>& words) {
  for (size_t i = 0; i < words.size(); ++i) {
    if (!words[i].starts_with("--image-disk")) continue;
    const size_t next = i + (words[i] == "--image-disk" ? 2 : 1);
    if (next >= words.size() || words[next].size() != 1) continue;
    if (words[next] < "0" || words[next] > "4") continue;
    throw CLI::ValidationError(fmt::format(
        "put commas between image disks, and no spaces. If {0} is a lease, write --lease={0}",
        words[next]));
  }
}

// Spaces separate them too, as in TENURE_GENERATIONS.
std::vector<uint64_t> parse_generations(std::string text) {
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  std::vector<uint64_t> generations;
  for (std::string word; words >> word;) {
    const char* const end = word.data() + word.size();
    uint64_t& generation = generations.emplace_back();
    if (std::from_chars(word.data(), end, generation).ptr != end || generation == 0)
      throw CLI::ValidationError(fmt::format("--take takes generations, not \"{}\"", word));
  }
  return generations;
}

void refuse_service(const CLI::App& command, const Invocation& invocation) {
  const std::optional<std::string> asker = service_asked_by(invocation.after_dashes);
  if (!asker || is_on(command, "--allow-service")) return;
  throw CLI::ValidationError(fmt::format(
      "`{}` only asks another process to do the work, which could go on writing after the lease "
      "has moved. {}, or give --allow-service",
      *asker,
      asker->starts_with("virsh ")
          ? "Guard libvirt's guests with Tenure's lock manager"
          : fmt::format("Put `tenure {}` inside the unit, container or remote command",
                        command.get_name())));
}

// `leases` are those that it is to hold alone.
Job job_for(const CLI::App& command, const Invocation& invocation,
            std::vector<LeaseRequest> leases) {
  refuse_service(command, invocation);
  Job job{.command = invocation.after_dashes,
          .leases = std::move(leases),
          .wait = *time_of(command, "--wait"),
          .offer = time_of(command, "--offer"),
          .notice = time_of(command, "--notice")};
  if (job.offer && job.leases.empty())
    throw CLI::ValidationError("--offer needs a lease that is not shared");
  if (command.count("--take") == 0) return job;
  const auto generations = parse_generations(command.get_option("--take")->as<std::string>());
  if (generations.size() != job.leases.size() || generations.empty()) {
    throw CLI::ValidationError(
        fmt::format("--take needs a generation for each lease that is not shared: {}, not {}",
                    job.leases.size(), generations.size()));
  }
  for (size_t i = 0; i < generations.size(); ++i) job.leases[i].presents = generations[i];
  return job;
}

Definition definition_for(const LeaseRequest& lease, const CLI::App& command) {
  if (lease.name.empty() || lease.shared)
    throw CLI::ValidationError("--definition needs a LEASE that is not shared");
  const auto path = command.get_option("--definition")->as<std::string>();
  std::ifstream file(path, std::ios::binary);
  std::string body(kMaxDefinitionBytes + 1, '\0');
  body.resize(file.read(body.data(), std::ssize(body)).gcount());
  if (body.size() > kMaxDefinitionBytes)
    throw CLI::ValidationError(fmt::format("a definition may have {} bytes", kMaxDefinitionBytes));
  if (!file.eof())
    throw CLI::ValidationError(fmt::format("cannot read {}: {}", in_quotes(path), strerror(errno)));
  const Result<std::string> needs =
      parse_labels(fmt::to_string(fmt::join(command.get_option("--needs")->results(), ",")));
  if (!needs) throw CLI::ValidationError("--needs: " + needs.error());
  const auto group = checked(command.get_option("--apart")->results(), check_group_name);
  return {{.name = lease.name,
           .kind = "command",
           .priority = command.get_option("--priority")->as<int32_t>(),
           .memory_bytes = command.get_option("--memory")->as<uint64_t>(),
           .image_disks = lease.image_disks.value_or(std::vector<uint32_t>()),
           .needs = *needs,
           .apart = group.empty() ? "" : group.front()},
          std::move(body)};
}

// tenure-ha sets these for the command that starts a lost guest. A start that comes after its
// rescue has ended is then refused, and neither runs an old definition nor takes the lease off the
// list.
void present_rescue(Job& job) {
  const char* name = std::getenv("TENURE_LEASE");
  const char* rescue = std::getenv("TENURE_RESCUE");
  if (name == nullptr || rescue == nullptr) return;
  const auto lease = std::ranges::find(job.leases, name, &LeaseRequest::name);
  if (lease == job.leases.end() || lease->shared || lease->presents != 0) return;
  const char* const end = rescue + std::strlen(rescue);
  if (std::from_chars(rescue, end, lease->presents).ptr != end || lease->presents == 0)
    throw CLI::ValidationError("$TENURE_RESCUE is not a generation");
  job.rescued = name;
}

int run(const std::string& socket, const CLI::App& command, const Invocation& invocation) {
  refuse_spaced_disks(invocation.before_dashes);
  const auto image_disks = image_disks_of(command);
  std::vector<LeaseRequest> leases;
  for (std::string& name : lease_names(command)) leases.push_back({std::move(name), image_disks});
  for (std::string& path : image_paths(command, "--image"))
    leases.push_back({.image_disks = image_disks, .image = std::move(path)});
  Job job = job_for(command, invocation, std::move(leases));
  for (const std::string& name :
       checked(command.get_option("--shared")->results(), check_lease_name))
    job.leases.push_back({.name = name, .image_disks = image_disks, .shared = true});
  for (std::string& path : image_paths(command, "--shared-image"))
    job.leases.push_back({.image_disks = image_disks, .shared = true, .image = std::move(path)});
  if (job.leases.empty() || job.command.empty())
    throw CLI::ValidationError("run takes LEASE... -- COMMAND, or --image PATH -- COMMAND");
  if (command.count("--definition") > 0) job.definition = definition_for(job.leases[0], command);
  present_rescue(job);
  for (LeaseRequest& lease : job.leases) lease.nested_lvm = is_on(command, "--nested-lvm");
  return carry_out(socket, job);
}

void refuse_any(const CLI::App& command, std::initializer_list<std::string> options,
                std::string_view why) {
  for (const std::string& option : options) {
    if (command.count(option) > 0) throw CLI::ValidationError(fmt::format("{} {}", option, why));
  }
}

int elect(const std::string& socket, const CLI::App& command, const Invocation& invocation) {
  refuse_spaced_disks(invocation.before_dashes);
  const std::vector<std::string> names = lease_names(command);
  if (names.size() != 1) throw CLI::ValidationError("elect takes one NAME, then -- COMMAND");
  if (invocation.after_dashes.empty()) {
    refuse_any(command,
               {"--value", "--offer", "--take", "--notice", "--image", "--image-disk",
                "--allow-service", "--nested-lvm"},
               "needs -- COMMAND");
    if (is_on(command, "--watch")) {
      refuse_any(command, {"--wait"}, "does not go with --watch");
      return watch_leader(socket, names[0]);
    }
    return show_leader(socket, names[0],
                       command.count("--wait") > 0 ? *time_of(command, "--wait") : kNoWait);
  }
  refuse_any(command, {"--watch"}, "takes no command");
  const auto& value = command.get_option("--value")->results();
  const std::vector<std::string> images = image_paths(command, "--image");
  if (images.size() > 1) throw CLI::ValidationError("elect takes one --image");
  Job job = job_for(command, invocation,
                    {{.name = names[0],
                      .image_disks = image_disks_of(command),
                      .value = value.empty() ? "" : value.back(),
                      .image = images.empty() ? "" : images[0],
                      .nested_lvm = is_on(command, "--nested-lvm")}});
  job.is_election = true;
  return carry_out(socket, job);
}

void add_run(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("run", "Hold leases while a command runs");
  allow_lease_names(command, "LEASE... -- COMMAND [ARG...]");
  add_repeatable(command, "--image", "PATH",
                 "An image to hold, against guests and every path to it");
  add_repeatable(command, "--shared-image", "PATH", "An image to hold beside other readers");
  add_job_options(command, "0");
  add_repeatable(command, "--shared", "NAME", "A lease to hold beside other readers");
  CLI::Option* definition =
      command.add_option("--definition", "What another host needs to start it, if this one dies")
          ->type_name("FILE");
  command.add_option("--priority", "Lost guests with a higher one are started first")
      ->transform(signed_decimal())
      ->check(CLI::TypeValidator<int32_t>())
      ->option_text("N=0")
      ->needs(definition);
  command.add_option("--memory", "What the guest needs, such as 4GiB")
      ->transform(size_in_bytes())
      ->option_text("SIZE")
      ->needs(definition);
  command.add_option("--needs", "A label that a host must have to restart it. Repeatable")
      ->option_text("LABEL")
      ->take_all()
      ->needs(definition);
  command
      .add_option("--apart",
                  "Restart it on a host with no other guest of this group, if any has room")
      ->option_text("GROUP")
      ->needs(definition);
  add_json_flag(command, "Write Tenure's own messages on stderr as JSON lines");
  command.footer(
      "It takes every lease or none, and holds them until the command and all that it started\n"
      "have ended. The command gets TENURE_GENERATION and TENURE_GENERATIONS, and our signals.\n"
      "It must do the work itself, and not ask a service to, as systemctl or docker would.\n\n"
      "Examples:\n"
      "  tenure run --image /dev/images/vm-1 -- fsck -p /dev/images/vm-1\n"
      "  tenure run --image /dev/vg/vm-1 --shared-image /dev/vg/base -- ./qemu /dev/vg/vm-1\n"
      "  tenure run backup db --wait 60 -- sh -c 'echo $TENURE_GENERATIONS'\n"
      "  tenure run --image /dev/vg/a --offer 30 -- fsck -p /dev/vg/a        # generation 7\n"
      "  tenure run --image /dev/vg/a --take 7 --wait 60 -- cp /dev/vg/a .  # on any host\n\n"
      "Exit status: the command's; or 75 if a lease is held or the offer was not taken, 76 if the\n"
      "generation is not on offer, 69 if unavailable, 2 if refused.");
  with_socket(command, invocation,
              [&](const std::string& socket) { return run(socket, command, invocation); });
}

void add_elect(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("elect", "Run a command as leader, or show the leader");
  allow_lease_names(command, "NAME [-- COMMAND [ARG...]]");
  add_job_options(command, "forever");
  command.add_option("--value", "Up to 200 bytes for observers to read, such as an address")
      ->type_name("TEXT");
  command.add_option("--image", "The one image that the leader writes to, which it holds too")
      ->type_name("PATH")
      ->take_all();
  command.add_flag("--watch")->description("Print the leader now and at each change");
  add_json_flag(command);
  command.footer(
      "With a command it works like run, and sets TENURE_TERM. Without one it prints the leader,\n"
      "and waits for there to be one only with --wait.\n\n"
      "Examples:\n"
      "  tenure elect scheduler --value 10.0.0.7:8080 --image-disk 0 -- ./scheduler\n"
      "  tenure elect scheduler --wait 60 --json\n"
      "  tenure elect scheduler --watch\n\n"
      "Exit status: as for run; without a command, 1 if there is no leader.");
  with_socket(command, invocation,
              [&](const std::string& socket) { return elect(socket, command, invocation); });
}

}  // namespace

void add_run_and_elect(CLI::App& app, Invocation& invocation) {
  add_run(app, invocation);
  add_elect(app, invocation);
}

}  // namespace tenure::cli

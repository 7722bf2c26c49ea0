// `tenure top`.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <clocale>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/in_quotes.h"
#include "cli/command.h"
#include "cli/guests/guest_view.h"
#include "cli/status/status_json.h"
#include "cli/top/screen.h"
#include "platform/clock.h"

#define NCURSES_NOMACROS
#include <curses.h>

namespace tenure::cli {
namespace {

constexpr int kDrawEveryMs = 250;

// A question can wait many seconds for the disks, and the keys must work meanwhile. So a thread
// asks, and the program ends without waiting for it.
class Watcher {
 public:
  explicit Watcher(Config config) : config_(std::move(config)) {}

  void keep_looking() {
    Looks looks(config_);
    for (bool reads_all = false;;) {
      auto look = std::make_shared<const FleetLook>(looks.next(reads_all));
      std::unique_lock lock(mutex_);
      newest_ = std::move(look);
      is_hurried_ = false;  // Or a key that is held down would load the arrays.
      lock.unlock();
      std::this_thread::sleep_for(looks.rest() / 4);
      lock.lock();
      reads_all = hurried_.wait_for(lock, looks.rest() * 3 / 4, [this] { return is_hurried_; });
    }
  }
  std::shared_ptr<const FleetLook> newest() {
    const std::scoped_lock lock(mutex_);
    return newest_;
  }
  void hurry() {
    const std::scoped_lock lock(mutex_);
    is_hurried_ = true;
    hurried_.notify_one();
  }

 private:
  const Config config_;
  std::mutex mutex_;
  std::condition_variable hurried_;
  bool is_hurried_ = false;
  std::shared_ptr<const FleetLook> newest_;
};

void choose_colours() {
  const char* const unwanted = std::getenv("NO_COLOR");
  if (!has_colors() || (unwanted != nullptr && *unwanted != '\0')) return;
  start_color();
  use_default_colors();
  init_pair(static_cast<short>(Tone::kGood), COLOR_GREEN, -1);
  init_pair(static_cast<short>(Tone::kWarning), COLOR_YELLOW, -1);
  init_pair(static_cast<short>(Tone::kBad), COLOR_RED, -1);
}

// A line that is too long runs over into the next rows, which are then cleared.
void draw(const std::vector<ScreenLine>& lines) {
  erase();
  for (int row = 0; row < std::ssize(lines); ++row) {
    move(row, 0);
    for (const auto& [text, tone] : lines[row]) {
      const attr_t stress = tone == Tone::kHeading ? A_REVERSE
                            : tone == Tone::kBad   ? A_BOLD
                                                   : A_NORMAL;
      attr_set(stress,
               static_cast<short>(COLORS > 0 && tone != Tone::kHeading ? tone : Tone::kPlain),
               nullptr);
      if (addstr(text.c_str()) == ERR) break;
    }
    if (move(row + 1, 0) == OK) clrtobot();
  }
  refresh();
}

void scroll_by_key(int key, Viewport& viewport) {
  const size_t page = std::max<size_t>(viewport.shown_guests, 1);
  size_t& first = viewport.first_guest;
  if (key == KEY_DOWN || key == KEY_NPAGE) first += key == KEY_DOWN ? 1 : page;
  if (key == KEY_UP || key == KEY_PPAGE) first -= std::min(first, key == KEY_UP ? 1 : page);
  if (key == KEY_HOME || key == KEY_END) first = key == KEY_HOME ? 0 : INT_MAX;
}

int show(const Config& config) {
  if (isatty(STDIN_FILENO) == 0 || isatty(STDOUT_FILENO) == 0)
    return report({ErrorCode::kRefused, "top needs a terminal: use --json, or `tenure guests`"});
  std::setlocale(LC_CTYPE, "");
  if (newterm(nullptr, stdout, stdin) == nullptr || tigetstr("cup") == nullptr) {
    endwin();
    const char* const name = std::getenv("TERM");
    return report({ErrorCode::kRefused, fmt::format("cannot draw on a terminal whose TERM is {}",
                                                    in_quotes(name != nullptr ? name : ""))});
  }
  cbreak();
  noecho();
  curs_set(0);
  keypad(stdscr, true);
  timeout(kDrawEveryMs);
  choose_colours();

  Watcher watcher(config);
  std::thread(&Watcher::keep_looking, &watcher).detach();
  Viewport viewport;
  // A terminal that has hung up is none any more, and its reads fail at once.
  for (int key = ERR; key != 'q' && isatty(STDIN_FILENO) != 0; key = getch()) {
    if (key == 'r') watcher.hurry();
    scroll_by_key(key, viewport);
    viewport.columns = COLS;
    viewport.rows = LINES;
    const std::shared_ptr<const FleetLook> look = watcher.newest();
    draw(look ? lay_out(*look, viewport, host_now())
              : std::vector<ScreenLine>{{{"Asking tenured"}}});
  }
  endwin();
  std::fflush(stdout);
  std::quick_exit(kOk);
}

int print_looks(const Config& config) {
  for (Looks looks(config);; std::this_thread::sleep_for(looks.rest())) {
    const FleetLook look = looks.next();
    if (!look.guests) say(look.guests.error().message);
    if (!look.status) continue;
    Json json = status_as_json(*look.status, look.health);
    json.erase("leases");
    json["problems"] = look.guests
                           ? Json::parse(guests_as_json(
                                 *look.guests, select(*look.guests, {.only_problems = true})))
                           : Json();
    if (!print(as_line(json))) return kFailed;
  }
}

}  // namespace

void add_top(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("top", "Watch the hosts, the disks and the guests in trouble");
  add_json_flag(command, "Print a JSON line for each look, and draw nothing");
  command.footer(
      "Each host has a cell, in the order of their names. It looks every 2 s, and less often in a\n"
      "fleet of over 400. q quits, r reads everything anew, and the arrows scroll the guests.\n"
      "NO_COLOR=1 turns the colours off.\n\n"
      "Example:\n"
      "  tenure top\n\n"
      "Exit status: 0 when you quit, 2 without a terminal.");
  with_config(command, invocation, [&invocation](const Config& config) {
    refuse_dashes(invocation);
    return speaks_json() ? print_looks(config) : show(config);
  });
}

}  // namespace tenure::cli

# What `cmake --install` installs. Each component is the Debian package of the same name.
include(GNUInstallDirs)
find_package(Python3 REQUIRED)

# Builds all that is installed, and no tests or benchmarks.
add_custom_target(product)

# install_programs(COMPONENT TARGET... [SETTINGS FILE]) also installs their man pages.
function(install_programs component)
  cmake_parse_arguments(arg "" "SETTINGS" "" ${ARGN})
  set(programs ${arg_UNPARSED_ARGUMENTS})
  list(TRANSFORM programs REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE files)
  set(script ${PROJECT_SOURCE_DIR}/packaging/man_pages.py)
  set(pages ${PROJECT_BINARY_DIR}/man/${component})
  add_custom_command(OUTPUT ${pages}.stamp
    COMMAND Python3::Interpreter ${script} ${pages} ${PROJECT_VERSION} ${files} ${arg_SETTINGS}
    COMMAND ${CMAKE_COMMAND} -E touch ${pages}.stamp
    DEPENDS ${script} ${programs} ${arg_SETTINGS}
    VERBATIM)
  add_custom_target(${component}-pages ALL DEPENDS ${pages}.stamp)
  add_dependencies(product ${component}-pages)

  install(TARGETS ${programs} COMPONENT ${component})
  install(DIRECTORY ${pages}/ TYPE MAN COMPONENT ${component})
  foreach(program IN LISTS programs)
    install(FILES packaging/completion.bash RENAME ${program} COMPONENT ${component}
      DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
  endforeach()
endfunction()

# A unit names its program by the prefix, which is known only while installing.
function(install_unit name)
  set(unit ${PROJECT_BINARY_DIR}/systemd/${name})
  install(CODE "
    set(bindir \"${CMAKE_INSTALL_BINDIR}\")
    cmake_path(ABSOLUTE_PATH bindir BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}\")
    cmake_path(ABSOLUTE_PATH bindir NORMALIZE)
    configure_file(\"${PROJECT_SOURCE_DIR}/packaging/systemd/${name}.in\" \"${unit}\" @ONLY)"
    COMPONENT tenure)
  install(FILES ${unit} DESTINATION lib/systemd/system COMPONENT tenure)
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME tenure)
install_programs(tenure tenure tenured tenure-watchdog
  SETTINGS ${PROJECT_SOURCE_DIR}/packaging/tenure.toml)
install_unit(tenured.service)
install_unit(tenure-watchdog.service)
install(FILES packaging/systemd/system.conf RENAME tenure.conf DESTINATION lib/systemd/system.conf.d)
install(FILES packaging/systemd/sleep.conf RENAME tenure.conf DESTINATION lib/systemd/sleep.conf.d)
install(FILES packaging/systemd/sysusers.conf RENAME tenure.conf DESTINATION lib/sysusers.d)
# Not into /etc, where it would replace the operator's.
install(FILES packaging/tenure.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/tenure)
install(FILES README.md ARCHITECTURE.md TYPE DOC)
install(DIRECTORY docs TYPE DOC)

# It would take the place of sanlock's own library, so only `--component tenure-libvirt` installs it.
install(TARGETS sanlock_client LIBRARY COMPONENT tenure-libvirt NAMELINK_SKIP EXCLUDE_FROM_ALL)
install(TARGETS tenure-libvirt-hook COMPONENT tenure-libvirt EXCLUDE_FROM_ALL)
add_dependencies(product sanlock_client tenure-libvirt-hook)

install_programs(tenure-lab tenure-disk tenure-lab tenure-lab-client tenure-sim)
install(TARGETS tenure-lab-clock DESTINATION lib/tenure COMPONENT tenure-lab)

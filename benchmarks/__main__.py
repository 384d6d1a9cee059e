"""Benchmarks of coldq. docs/benchmark.md describes them."""

import sys
from argparse import ArgumentParser

from benchmarks import cost_accuracy, local, sample_check, time_table, tpc, wide_join
from benchmarks.archive import command as archive
from benchmarks.cluster import command as cluster
from benchmarks.peers import command as peers
from harness.process import CommandError

COMMANDS = {
    "run": local,
    "peers": peers,
    "tpc": tpc,
    "wide-join": wide_join,
    "cluster": cluster,
    "check-sample": sample_check,
    "time-table": time_table,
    "cost": cost_accuracy,
    "plan-archive": archive,
}


def main() -> int:
    parser = ArgumentParser(prog="python -m benchmarks", description=__doc__)
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, module in COMMANDS.items():
        summary = str(module.__doc__).splitlines()[0]
        subparser = subparsers.add_parser(name, help=summary, description=summary)
        subparser.set_defaults(run_command=module.run_command)
        module.add_options(subparser)
    options = parser.parse_args()
    try:
        return 0 if options.run_command(options) else 1
    except (CommandError, OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())

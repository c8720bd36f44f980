//! Runs one machine's share of a plan: set-up, measured period, settling and final check.

mod actions;
mod addresses;
mod processes;
mod settle;
mod setup;

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, Ipv4Addr},
    path::{self, PathBuf},
};

use anyhow::{Context, bail, ensure};
use blindcast_process::{files::write_json, ports::find_free_ports, process_group::ProcessGroup};
use blindcast_testkit::{Plan, Report, Scenario, scenario::Fault};

use self::{addresses::UdpAddresses, processes::Processes};
use crate::{
    arguments::RunArguments,
    barrier::Barrier,
    history::{EntryKind, RunHeader},
    host_table::write_host_table,
    merge::build_report,
    run_directory::{RunConfig, RunDirectory},
    secrets::scan_files,
    topology::{MachineAddress, Topology},
};

struct Coordinator {
    config: RunConfig,
    plan: Plan,
    topology: Topology,
    machine: usize,
    directory: RunDirectory,
    barrier: Barrier,
    processes: Processes,
    /// Index of the first action to run, which is above 0 in a resumed run.
    next_action: usize,
    /// For each router fault in progress, the routers that it selected.
    faulty_routers: BTreeMap<usize, Vec<usize>>,
}

/// Returns the report, unless the run spans several machines.
pub(crate) async fn run_machine(
    scenario: Scenario,
    arguments: &RunArguments,
) -> anyhow::Result<Option<Report>> {
    let is_simulated_only = |fault: &Fault| {
        matches!(
            fault,
            Fault::LagCatalog(_)
                | Fault::DamageStores(_)
                | Fault::FailReads(_)
                | Fault::StepClocks(_)
                | Fault::RevokeLink(_)
                | Fault::DeleteTitle(_)
                | Fault::UndeleteTitle(_)
                | Fault::CutRouterLinks(_)
        )
    };
    if let Some(index) = scenario.faults.iter().position(is_simulated_only) {
        bail!("faults[{index}].kind: bench cannot inject this fault, but sim can");
    }
    let mut limits = scenario.links.iter().map(|link| link.download_limit_mbit_s);
    if let Some(index) = limits.position(|limit| limit.is_some()) {
        bail!("links[{index}].download_limit_mbit_s: bench cannot apply this limit, but sim can");
    }
    let termination = blindcast_native::listen_for_termination()?;
    let mut coordinator = Coordinator::create(scenario, arguments).await?;
    let run = async {
        let start = match arguments.resume {
            true => coordinator.resume_run(arguments.get_start_time()).await?,
            false => coordinator.set_up_run(arguments.get_start_time()).await?,
        };
        coordinator.run_actions(start).await?;
        coordinator.settle_and_verify(start, arguments.get_verify_timeout()).await
    };
    let result = tokio::select! {
        result = run => result,
        () = termination => Err(anyhow::anyhow!("the run was interrupted by a signal")),
    };
    let Coordinator { config, plan, topology, directory, processes, .. } = &mut coordinator;
    processes.kill_all();
    result?;
    if config.is_scanning_secrets {
        scan_files(plan, directory, &processes.history)?;
    }
    processes.history.append(EntryKind::RunFinished);
    if topology.machine_count > 1 {
        return Ok(None);
    }
    processes.read_history()?;
    let entries = std::mem::take(&mut processes.observations.entries);
    build_report(&config.scenario, plan, topology, vec![entries], &[]).map(Some)
}

impl Coordinator {
    async fn create(scenario: Scenario, arguments: &RunArguments) -> anyhow::Result<Self> {
        let (machines, machine) = (&arguments.machines, arguments.machine_index);
        let machine_count = machines.len().max(1);
        ensure!(
            machine < machine_count,
            "--machine-index is {machine}: expected an index below {machine_count}"
        );
        let topology =
            Topology::new(machine_count, arguments.router_machines, arguments.client_machines)?;
        let listen_ip = resolve_listen_ip(arguments).await?;
        let router_count = scenario.routers.count;
        let (directory, group) = create_directory(arguments)?;
        let history_path = match &arguments.history {
            Some(path) => path::absolute(path)?,
            None => directory.get_path().join("history.jsonl"),
        };
        if !arguments.resume {
            fs::File::create(&history_path)
                .with_context(|| format!("cannot create history {}", history_path.display()))?;
        }
        let counts = [router_count, router_count, scenario.get_edge_count()];
        let [router_addresses, range_addresses, edge_addresses] =
            assign_server_addresses(machines, &topology, counts)?;
        let config = RunConfig {
            scenario,
            router_addresses,
            range_addresses,
            edge_addresses,
            listen_ip,
            history_path,
            is_scanning_secrets: arguments.scan_secrets,
            archive_bucket: arguments.archive_bucket.clone(),
        };
        write_json(&directory.get_config_path(), &config)?;
        let plan = Plan::new(&config.scenario);
        let (addresses, hosts) =
            UdpAddresses::assign(&config, &plan, &topology, machines, machine).await?;
        write_host_table(&directory.get_host_table_path(), hosts)?;
        let processes = Processes::new(group, directory.clone(), &config.history_path, addresses)?;
        if arguments.resume {
            processes.history.terminate_line()?;
        }
        let header =
            RunHeader { scenario: config.scenario.clone(), topology: topology.clone(), machine };
        processes.history.append(EntryKind::RunStarted(Box::new(header)));
        Ok(Self {
            plan,
            barrier: Barrier::create(machines, machine, listen_ip).await?,
            config,
            topology,
            machine,
            directory,
            processes,
            next_action: 0,
            faulty_routers: BTreeMap::new(),
        })
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

async fn resolve_listen_ip(arguments: &RunArguments) -> anyhow::Result<IpAddr> {
    match (arguments.listen_ip, arguments.machines.get(arguments.machine_index)) {
        (Some(ip), _) => Ok(ip),
        (None, None) => Ok(Ipv4Addr::LOCALHOST.into()),
        (None, Some(address)) => {
            let addresses = tokio::net::lookup_host(address.to_string()).await;
            let first = addresses.ok().and_then(|mut addresses| addresses.next());
            Ok(first.with_context(|| format!("cannot resolve {address}"))?.ip())
        }
    }
}

/// Returns TCP addresses for several kinds of servers on the routers' machines, `counts` of each.
/// A machine's first port is for barriers. The next ones are for those servers, by kind and index.
fn assign_server_addresses<const KIND_COUNT: usize>(
    machines: &[MachineAddress],
    topology: &Topology,
    counts: [usize; KIND_COUNT],
) -> anyhow::Result<[Vec<MachineAddress>; KIND_COUNT]> {
    let free_ports = find_free_ports(if machines.is_empty() { counts.iter().sum() } else { 0 })?;
    let mut offsets = 0..;
    let assign_address = |(index, offset): (usize, usize)| match machines
        .get(topology.routers.get_machine(index))
    {
        Some(MachineAddress { host, port }) => {
            MachineAddress { host: host.clone(), port: port + 1 + offset as u16 }
        }
        None => MachineAddress { host: Ipv4Addr::LOCALHOST.to_string(), port: free_ports[offset] },
    };
    Ok(counts.map(|count| (0..count).zip(&mut offsets).map(assign_address).collect()))
}

fn create_directory(arguments: &RunArguments) -> anyhow::Result<(RunDirectory, ProcessGroup)> {
    let (path, group): (PathBuf, _) = match &arguments.data_dir {
        Some(path) => {
            if !arguments.resume && fs::read_dir(path).is_ok_and(|mut files| files.next().is_some())
            {
                bail!("--data-dir {} is not empty", path.display());
            }
            (path::absolute(path)?, ProcessGroup::create(None)?)
        }
        None => {
            let directory = tempfile::Builder::new().prefix("blindcast-bench-").tempdir()?;
            let group = ProcessGroup::create(Some(directory.path()))?;
            (directory.keep(), group)
        }
    };
    let directory = RunDirectory(path);
    fs::create_dir_all(directory.get_log_directory())
        .and_then(|()| fs::create_dir_all(directory.get_node_directory()))
        .with_context(|| format!("cannot create {}", directory.get_path().display()))?;
    Ok((directory, group))
}

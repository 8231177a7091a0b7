# A devnet on many hosts, as an Indexed Job. Each pod works out its own nodes from its index, so
# there is no coordinator. All must be running by START_AT:
#
#   export IMAGE=larkspur-lab HOSTS=8 GRID=128 START_AT=$(( $(date +%s) + 180 ))
#   envsubst '$IMAGE $HOSTS $GRID $START_AT' < deploy/devnet-job.yaml | kubectl apply -f -
#
# Afterwards the volume has one folder for each host: `larkspur check /records/host-*`.
apiVersion: v1
kind: Service
metadata:
  name: larkspur-devnet
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: larkspur-devnet
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: larkspur-records
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests:
      storage: 1Gi
---
apiVersion: batch/v1
kind: Job
metadata:
  name: larkspur-devnet
spec:
  completionMode: Indexed
  completions: ${HOSTS}
  parallelism: ${HOSTS}
  # A lost host counts as misses. It must neither end the others nor come back at a new address.
  backoffLimitPerIndex: 0
  template:
    spec:
      subdomain: larkspur-devnet
      restartPolicy: Never
      securityContext:
        fsGroup: 10001
      containers:
        - name: devnet
          image: ${IMAGE}
          command: [sh, -ec]
          args:
            - |
              seq -f 'larkspur-devnet-%g.larkspur-devnet' 0 $((${HOSTS} - 1)) > hosts
              while read -r host; do until getent hosts "$host"; do sleep 1; done; done < hosts
              exec larkspur devnet /scenarios/liveness/hostile-liar.toml --grid ${GRID} \
                --hosts hosts --host-index "$JOB_COMPLETION_INDEX" --start-at ${START_AT} \
                --data /data/disks --out "/records/host-$JOB_COMPLETION_INDEX"
          # There is no CPU limit, because throttling would show as late verdicts.
          resources:
            requests: { cpu: "8", memory: 16Gi }
          volumeMounts:
            - { name: disks, mountPath: /data }
            - { name: records, mountPath: /records }
      volumes:
        - name: disks
          emptyDir: {}
        - name: records
          persistentVolumeClaim:
            claimName: larkspur-records

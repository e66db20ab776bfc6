# The connector, for your own systems. Its API has no TLS, so it stays inside the cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: connector }
spec:
  serviceName: connector
  # For more, put a PostgreSQL URL in the secret connector-settings, as TIDEWATER_DATABASE.
  replicas: 1
  selector:
    matchLabels: { app: connector }
  template:
    metadata:
      labels: { app: connector }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: connector
          image: tidewater:0.1.0
          args:
            - connect
            - --genesis=/etc/tidewater/genesis/genesis.json
            - --handovers=/var/lib/tidewater/handovers.json
            - --key=/etc/tidewater/keys/treasury.key
            - --listen=0.0.0.0:7500
            - --allow-plaintext
          # With TIDEWATER_VALIDATOR and TIDEWATER_TOKEN, or the feed reads only 4,000 records a second.
          envFrom:
            - secretRef: { name: connector-settings }
          resources:
            requests: { cpu: "1", memory: 1Gi }
          # Not /ready: a feed that is behind must not stop payments, nor the calls that mend it.
          readinessProbe:
            httpGet: { path: /v1/openapi.json, port: 7500 }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidewater }
            - { name: genesis, mountPath: /etc/tidewater/genesis }
            - { name: keys, mountPath: /etc/tidewater/keys }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      volumes:
        - { name: genesis, configMap: { name: genesis } }
        # 288 is the mode 0440.
        - { name: keys, secret: { secretName: connector-keys, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 32Gi }
---
apiVersion: v1
kind: Service
metadata: { name: connector }
spec:
  selector: { app: connector }
  ports: [{ port: 7500 }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: connector }
spec:
  podSelector:
    matchLabels: { app: connector }
  ingress:
    - ports: [{ port: 7500 }]
      from:
        - podSelector:
            matchLabels: { tidewater-client: "true" }
        # For /metrics. Every call of the API needs the token.
        - namespaceSelector:
            matchLabels: { kubernetes.io/metadata.name: monitoring }
